!> Calls every procedure of the module against the cluster that PIECELOG_CONFIG names.
program test_api
  use, intrinsic :: iso_fortran_env, only: int64
  use piecelog
  implicit none
  type(piecelog_client) :: client
  type(piecelog_file) :: file

  call client%connect(timeout=30d0)
  call client%create("/fortran/grid  ", file)
  call test_array_sections()
  call test_other_writes()
  call test_publication()
  call test_directory_tags()
  call file%close()
  print *, "passed"
  call client%open("/fortran/absent", file)
  call client%disconnect()

contains

  subroutine test_array_sections()
    integer :: grid(4, 4), actual(4, 4), index
    type(piecelog_snapshot) :: snapshot
    grid = reshape([(index, index=1, 16)], [4, 4])
    call file%write_strided(0_int64, 8_int64, 12_int64, grid(2:3, 2:3))
    call file%pin(snapshot)
    call check_condition(snapshot%version == 1 .and. snapshot%size == 20, "pin")

    actual = -1
    call snapshot%read_strided(0_int64, 8_int64, 12_int64, actual(2:3, 2:3))
    call check_condition(count(actual == grid) == 4 .and. count(actual == -1) == 12, "read_strided")
    call snapshot%read_into(4_int64, actual(1, :))
    call check_condition(all(actual(1, :) == [7, 0, 10, 11]), "read_into")
    call snapshot%unpin()
  end subroutine

  subroutine test_other_writes()
    type(piecelog_transaction) :: transaction
    type(piecelog_request) :: request
    type(piecelog_file_status) :: status
    integer(int64) :: version, offset
    integer :: stat
    call file%begin_transaction(transaction, PIECELOG_MODE_REPLACE)
    call transaction%write(0_int64, [trim("abcde ")//"fghij"])
    call transaction%commit(version)
    call transaction%abort()
    call file%writev([4_int64, 0_int64], [2_int64, 1_int64], ["123"])
    call file%write(0_int64, ["x"], if_unchanged_since=version, stat=stat)
    call check_condition(stat == PIECELOG_STATUS_CONFLICT, "if_unchanged_since")
    call file%start_write(1_int64, ["AB"], request, length=1_int64, stride=2_int64)
    do while (.not. request%test())
    end do
    call request%wait()
    call file%truncate(7_int64)
    call file%append(["!"], offset=offset)
    call file%stat(status)
    call check_condition(offset == 7 .and. status%version == 6, "append")
    call check_content(file, "3AcB12g!")
  end subroutine

  subroutine test_publication()
    type(piecelog_file) :: clone
    integer(int64) :: version
    integer :: stat
    call file%add_collective_tag("step-2", 0, 1)
    call file%add_tag("step-1", selector="2", ttl=3600d0)
    call file%wait_for_version("step-*", version=version)
    call check_condition(version == 6, "wait_for_version")
    call file%clone("/fortran/clone", clone)
    call file%remove_tag("step-2")
    call file%restore("step-*", fence=.true.)
    call check_content(file, "abcdefghij")
    call check_content(clone, "3AcB12g!")
    call clone%close()
    call client%rename("/fortran/clone", "/fortran/moved")
    call client%remove("/fortran/clone", stat)
    call check_condition(stat == PIECELOG_STATUS_NOT_FOUND, "remove")
    call check_condition(index(piecelog_get_message(), "/fortran/clone") > 0, "message")
  end subroutine

  subroutine test_directory_tags()
    type(piecelog_snapshot) :: snapshot
    character(:), allocatable :: tree_path
    character(10) :: actual(1)
    call client%add_directory_tag("/fortran", "step-1", ttl=3600d0)
    call client%wait_for_directory_tag("/fortran/ ", "step-*", tree_path=tree_path)
    call client%remove("/fortran/grid")
    call client%add_collective_directory_tag("/fortran", "step-2", 0, 1)
    call client%clone_tree(tree_path, "/fortran-copy")
    call client%restore_tree(tree_path, fence=.true.)
    call client%pin(tree_path//"/grid", snapshot)
    call client%remove_directory_tag("/fortran", "step-1")
    call snapshot%read_into(0_int64, actual)
    call snapshot%unpin()
    call check_condition(actual(1) == "abcdefghij", "content of a directory tag")
    call client%remove("/fortran/grid")
    call client%remove("/fortran-copy/grid")
  end subroutine

  subroutine check_content(file, expected)
    type(piecelog_file), intent(in) :: file
    character(*), intent(in) :: expected
    character(32) :: actual(1)
    integer(int64) :: byte_count
    call file%read(0_int64, actual, byte_count=byte_count)
    call check_condition(actual(1)(:byte_count) == expected, "content "//expected)
  end subroutine

  subroutine check_condition(condition, description)
    logical, intent(in) :: condition
    character(*), intent(in) :: description
    if (.not. condition) error stop "check failed: "//description
  end subroutine
end program
