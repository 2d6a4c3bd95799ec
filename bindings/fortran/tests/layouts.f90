!> Passes noncontiguous arrays to every procedure that takes data.
program test_layouts
  use, intrinsic :: iso_fortran_env, only: int16, int64
  use piecelog
  implicit none

  type :: cell
    integer(int16) :: mask = -1
    integer :: level = -1
  end type

  type, extends(cell) :: moist_cell
    integer :: humidity = -1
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
  print *, "passed"
  call write_assumed_size(INTERIOR_VALUES)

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

  subroutine write_assumed_size(values)
    integer, intent(in) :: values(*)
    call file%write(ZERO, values)
  end subroutine

  subroutine test_empty_arrays(element_count)
    integer, intent(in) :: element_count
    integer :: values(3), grid(3, 3), halo(-2:-1)
    integer, allocatable :: matches(:)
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
    call check_and_clear([integer ::], "empty arrays")
    halo = [1, 2]
    call file%append(halo)
    call check_and_clear([1, 2], "upper bound -1")
  end subroutine

  subroutine test_derived_types()
    type(cell), allocatable :: cells(:), grid(:, :)
    type(piecelog_file_status) :: status
    cells = [(cell(0, index), index=1, 4)]
    grid = reshape(cells, [2, 2])
    call file%append(cells)
    call file%append(cells(1:4:2))
    call file%append(grid)
    call file%append(transpose(grid))
    call file%append(pack(cells, cells%level > 2))
    call file%append(spread(cells, 1, 2))
    call file%stat(status)
    call check_condition(status%size == 24*8, "derived types")
    call file%truncate(ZERO)
  end subroutine

  !> Each call must either transfer whole elements, or fail and change nothing.
  subroutine test_polymorphic_arrays()
    class(cell), allocatable :: cells(:)
    class(*), pointer :: field(:)
    integer, target :: memory(8)
    type(piecelog_file_status) :: status
    integer :: stat
    allocate (moist_cell :: cells(6))
    call file%write(ZERO, cells, stat=stat)
    call file%stat(status)
    call check_condition(status%size == merge(0, 72, is_refused(stat)), "extended type")
    select type (cells)
    type is (moist_cell)
      call file%write(ZERO, cells)
    end select
    call file%stat(status)
    call check_condition(status%size == 72, "select type")
    call file%write(ZERO, [(index, index=1, 8)])
    field => memory(1:4)
    memory = 0
    call file%read(ZERO, field, stat=stat)
    call check_condition(count(memory /= 0) == merge(0, 4, is_refused(stat)), "class(*)")
    memory = 0
    call file%read(ZERO, field(1:2), stat=stat)
    call check_condition(count(memory /= 0) == merge(0, 2, is_refused(stat)), "class(*) section")
    call file%truncate(ZERO)
  end subroutine

  logical function is_refused(stat)
    integer, intent(in) :: stat
    is_refused = stat == PIECELOG_STATUS_INVALID_ARGUMENT
  end function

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
