!> Writes the grid of grid.h with Fortran direct access, one record per row. Each rank writes its
!> rows and a halo of two rows on each side. The arguments are as in grid.h, and MODE is ignored.
program direct_access
  use mpi_f08
  implicit none
  integer, parameter :: PLANE_COUNT = 6, Y_COUNT = 91, X_COUNT = 180, HALO = 2
  integer :: rank, rank_count, unit, plane, row, y, x
  character(4096) :: path

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, rank_count)
  call get_command_argument(2 + mod(rank, command_argument_count() - 1), path)
  open (newunit=unit, file=path, access="direct", recl=4*X_COUNT)
  do plane = 0, PLANE_COUNT - 1
    do y = max(rank*Y_COUNT/rank_count - HALO, 0), &
      min((rank + 1)*Y_COUNT/rank_count + HALO, Y_COUNT) - 1
      row = plane*Y_COUNT + y
      write (unit, rec=row + 1) [(real(row*X_COUNT + x), x=0, X_COUNT - 1)]
    end do
  end do
  close (unit)
  call MPI_Finalize()
end program
