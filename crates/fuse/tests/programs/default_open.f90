! Prints the first byte of a file, and after a line of input its byte at offset 3,999,999.
program default_open
  implicit none
  integer(1) :: first, last
  character(4096) :: path
  call get_command_argument(1, path)
  open(10, file=trim(path), access="stream", status="old")
  read(10, pos=1) first
  print *, first
  flush(6)
  read(*, *)
  read(10, pos=4000000) last
  print *, last
end program
