! Opens a file with the default status, which creates a missing one.
program open_without_status
  implicit none
  character(4096) :: path
  call get_command_argument(1, path)
  open(10, file=trim(path), access="stream")
end program
