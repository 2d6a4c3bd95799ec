!> Passes noncontiguous arrays to every procedure that takes data.
program test_layouts
  use, intrinsic :: iso_fortran_env, only: int8, int16, int64
  use piecelog
  implicit none

  type :: cell
    integer(int16) :: mask = -1
    integer :: level = -1
  end type

  type :: column_view
    integer, pointer :: levels(:)
  end type

  integer(int64), parameter :: ZERO = 0
  integer, parameter :: INTERIOR_VALUES(4) = [6, 7, 10, 11]
  type(piecelog_client) :: client
  type(piecelog_file) :: file
  character(64) :: path
  integer :: index

  call get_command_argument(1, path)
  call client%connect()
  call client%create(path, file)
  call test_writes()
  call test_reads()
  call test_strides()
  call test_components()
  call test_empty_arrays(command_argument_count() - 1)
  call test_derived_types()
  call test_polymorphic_arrays()
  call test_allocatable_arrays()
  call test_character_arrays()
  call test_zero_based_section(INTERIOR_VALUES)
  print *, "passed"

contains

  subroutine test_writes()
    integer :: grid(4, 4)
    type(piecelog_request) :: request
    type(piecelog_transaction) :: transaction
    grid = reshape([(index, index=1, 16)], [4, 4])
    associate (interior => grid(2:3, 2:3))
      call file%write(ZERO, interior)
      call check_and_clear(INTERIOR_VALUES, "write")
      call file%write_strided(ZERO, 8_int64, 12_int64, interior)
      call check_and_clear([6, 7, 0, 10, 11], "write_strided")
      call file%writev([4_int64, ZERO], [12_int64, 4_int64], interior)
      call check_and_clear([11, 6, 7, 10], "writev")
      call file%append(interior)
      call check_and_clear(INTERIOR_VALUES, "append")
      call file%start_write(ZERO, interior, request)
      call request%wait()
      call check_and_clear(INTERIOR_VALUES, "start_write")
      call file%begin_transaction(transaction)
      call transaction%write(ZERO, interior)
      call transaction%commit()
      call check_and_clear(INTERIOR_VALUES, "transaction")
      call file%write(ZERO, transpose(interior))
      call check_and_clear([6, 10, 7, 11], "transpose")
      call file%write(ZERO, interior(2:0, :))
      call check_and_clear([integer ::], "empty section")
    end associate
  end subroutine

  subroutine test_reads()
    integer :: grid(4, 4), expected(4, 4)
    type(piecelog_snapshot) :: snapshot
    expected = -1
    expected(2:3, 2:3) = reshape(INTERIOR_VALUES, [2, 2])
    call file%write(ZERO, INTERIOR_VALUES)
    call file%pin(snapshot)
    associate (interior => grid(2:3, 2:3))
      grid = -1
      call file%read(ZERO, interior)
      call check_condition(all(grid == expected), "read")
      grid = -1
      call snapshot%read_into(ZERO, interior)
      call check_condition(all(grid == expected), "read_into")
      grid = -1
      call snapshot%read_strided(ZERO, 8_int64, 8_int64, interior)
      call check_condition(all(grid == expected), "read_strided")
      call file%read(12_int64, interior)
      expected(2, 2) = 11
      call check_condition(all(grid == expected), "short read")
    end associate
    call snapshot%unpin()
    call file%truncate(ZERO)
  end subroutine

  subroutine test_strides()
    integer, target :: cube(4, 3, 5), expected(4, 3, 5)
    integer, pointer :: planes(:, :, :)
    integer :: last_index
    cube = reshape([(index, index=1, 60)], shape(cube))
    planes => cube(:, :, 1:5:2)
    call file%write(ZERO, planes)
    call check_and_clear([planes], "planes")
    do last_index = -2, 2, 2
      call file%write(ZERO, cube(:, :, 3:last_index))
      call check_and_clear([integer ::], "empty last dimension")
    end do
    associate (reversed => cube(4:1:-2, 3:1:-1, 2:5:3))
      call file%write(ZERO, reversed)
      expected = cube
      reversed = 0
      call file%read(ZERO, reversed)
      call check_condition(all(cube == expected), "read with negative strides")
      call check_and_clear([24, 22, 20, 18, 16, 14, 60, 58, 56, 54, 52, 50], "negative strides")
    end associate
  end subroutine

  subroutine test_components()
    type(cell), target :: cells(3)
    type(column_view) :: view
    cells%level = [1, 2, 3]
    associate (levels => cells%level)
      call file%write(ZERO, levels)
      levels = 0
      call file%read(ZERO, levels)
    end associate
    call check_condition(all(cells%level == [1, 2, 3] .and. cells%mask == -1), "read of a component")
    call check_and_clear([1, 2, 3], "component")
    view%levels => cells%level
    call file%write(ZERO, view%levels)
    cells%level = 0
    call file%read(ZERO, view%levels)
    call check_condition(all(cells%level == [1, 2, 3] .and. cells%mask == -1), "read of a pointer")
    call check_and_clear([1, 2, 3], "pointer to a component")
  end subroutine

  subroutine test_zero_based_section(values)
    integer, intent(in) :: values(0:*)
    call file%write(ZERO, values(0:3))
    call check_and_clear(INTERIOR_VALUES, "section of an assumed-size array")
  end subroutine

  subroutine test_empty_arrays(element_count)
    integer, intent(in) :: element_count
    integer :: values(3), grid(3, 3), halo(-2:-1), stat
    integer, allocatable :: matches(:)
    type(cell) :: cells(3)
    values = 1
    grid = 1
    matches = pack(values, values > 1)
    call file%append(matches)
    call file%append([integer ::])
    call file%append(values(1:0) + 1)
    call file%append(values(1:element_count))
    call file%append(grid(:, 1:element_count))
    call file%append(grid(1:element_count, :) + 1)
    call file%append(grid(1:element_count, 1:element_count) + 1)
    call file%append(values(2:element_count))
    call file%append(values(3:element_count))
    call file%append(values(1:element_count) + 1)
    call file%append(values(matches))
    call file%append(pack(values, values > 1))
    call file%append(grid(:, 1:element_count) + 1)
    call file%append(grid(3:element_count, 3:element_count))
    call file%append(cells(1:element_count)%level)
    call file%read(ZERO, values(2:element_count))
    call file%writev([ZERO], [ZERO], pack(values, values > 1), stat=stat)
    call check_condition(stat == PIECELOG_STATUS_OK, "empty writev")
    call check_and_clear([integer ::], "empty arrays")
    halo = [1, 2]
    call file%append(halo)
    call check_and_clear([1, 2], "upper bound -1")
  end subroutine

  subroutine test_derived_types()
    type(cell) :: cells(4), actual(4)
    integer(int8) :: bytes(size(cells)*storage_size(cells)/8)
    cells = [(cell(0, index), index=1, 4)]
    call file%append(transfer(cells, [0_int8]))
    call file%read(ZERO, bytes)
    actual = transfer(bytes, actual)
    call check_condition(all(actual%level == cells%level), "transfer of a derived type")
    call file%truncate(ZERO)
  end subroutine

  subroutine test_polymorphic_arrays()
    class(*), pointer :: field(:)
    integer, target :: memory(8)
    memory = [(index, index=1, 8)]
    field => memory(1:7:2)
    select type (field)
    type is (integer)
      call file%write(ZERO, field)
      call file%read(4_int64, field(1:2))
    end select
    call check_condition(all(memory == [3, 2, 5, 4, 5, 6, 7, 8]), "read under select type")
    call check_and_clear([1, 3, 5, 7], "select type")
  end subroutine

  subroutine test_allocatable_arrays()
    integer, allocatable :: grid(:, :)
    grid = reshape(INTERIOR_VALUES, [2, 2])
    call file%append(grid)
    call file%append(grid(2, :))
    call file%append(spread(grid(:, 1), 1, 2))
    call check_and_clear([INTERIOR_VALUES, 7, 11, 6, 6, 7, 7], "allocatable array")
  end subroutine

  subroutine test_character_arrays()
    character(3) :: names(3)
    character(:), allocatable :: labels(:)
    character(32) :: actual(1)
    integer(int64) :: byte_count
    names = ["abc", "def", "ghi"]
    labels = ["jk", "lm", "no"]
    call file%append(names(3:1:-2))
    call file%append(names(:)(2:2))
    call file%append(labels(::2))
    call file%append([""])
    call file%read(ZERO, actual, byte_count=byte_count)
    call check_condition(actual(1)(:byte_count) == "ghiabcbehjkno", "characters")
    call file%read(3_int64, names(3:1:-2))
    call check_condition(all(names == ["beh", "def", "abc"]), "read of characters")
    call file%truncate(ZERO)
  end subroutine

  !> Checks the whole content of the file, and then empties it.
  subroutine check_and_clear(expected, description)
    integer, intent(in) :: expected(:)
    character(*), intent(in) :: description
    integer :: actual(size(expected) + 1)
    integer(int64) :: byte_count
    call file%read(ZERO, actual, byte_count=byte_count)
    call check_condition(byte_count == 4*size(expected), "size after "//description)
    call check_condition(all(actual(:size(expected)) == expected), description)
    call file%truncate(ZERO)
  end subroutine

  subroutine check_condition(condition, description)
    logical, intent(in) :: condition
    character(*), intent(in) :: description
    if (.not. condition) error stop "check failed: "//description
  end subroutine
end program
