!> A small weather model: it advects and diffuses a field on a periodic, decomposed grid.
!>
!> Usage: model PATH STEP_COUNT. The file holds two 64-bit integers, the step and STEP_COUNT, and
!> then the grid. If the file has a checkpoint, the model continues from it.
program model
  use, intrinsic :: iso_fortran_env, only: int64, real32
  use mpi_f08
  use piecelog
  implicit none

  integer, parameter :: GRID_SHAPE(2) = [360, 180], LEVEL_COUNT = 4, CHECKPOINT_INTERVAL = 3
  integer(int64), parameter :: HEADER_BYTES = 16, CELL_BYTES = 4
  integer(int64), parameter :: ROW_BYTES = GRID_SHAPE(1)*CELL_BYTES

  type(MPI_Comm) :: communicator
  type(piecelog_client) :: client
  type(piecelog_file) :: file
  !> This rank's cells, indexed like the whole grid from `first` to `last`, and a halo of one cell.
  real(real32), allocatable :: field(:, :, :)
  integer :: first(2), last(2), rank, rank_count
  integer(int64) :: step, step_count
  character(4096) :: path, argument

  call MPI_Init()
  call get_command_argument(1, path)
  call get_command_argument(2, argument)
  read (argument, *) step_count
  call decompose_grid()
  call client%connect()

  if (restore_checkpoint()) then
    call read_field()
    if (rank == 0) print '("restarting after step ", i0)', step
  else
    call initialize_field()
  end if
  call exchange_halos()
  do while (step < step_count)
    step = step + 1
    call advance_field()
    call exchange_halos()
    call publish_step()
  end do

  call file%close()
  call client%disconnect()
  call MPI_Finalize()

contains

  !> Opens the file, and resets it to its last checkpoint if there is one. The fence keeps the
  !> surviving ranks of an earlier run from writing, so the other ranks open the file after it.
  logical function restore_checkpoint() result(is_restored)
    integer :: stat
    if (rank == 0) then
      call client%create(path, file, exist_ok=.true.)
      call file%restore("checkpoint-*", fence=.true., stat=stat)
      is_restored = stat == PIECELOG_STATUS_OK
      if (.not. is_restored .and. stat /= PIECELOG_STATUS_VERSION_NOT_FOUND) then
        error stop piecelog_get_message()
      end if
    end if
    call MPI_Bcast(is_restored, 1, MPI_LOGICAL, 0, communicator)
    if (rank /= 0) call client%open(path, file)
  end function

  !> Writes this rank's cells with their halo, which overlaps the writes of its neighbors. The
  !> collective tag names the first version that holds the cells of every rank.
  subroutine publish_step()
    type(piecelog_transaction) :: transaction
    integer :: low(2), high(2), level
    character(20) :: number
    low = max(first - 1, 0)
    high = min(last + 1, GRID_SHAPE - 1)
    call file%begin_transaction(transaction)
    if (rank == 0) call transaction%write(0_int64, [step, step_count])
    do level = 0, LEVEL_COUNT - 1
      call transaction%write( &
        compute_offset(low, level), field(low(1):high(1), low(2):high(2), level), &
        length=(high(1) - low(1) + 1)*CELL_BYTES, stride=ROW_BYTES)
    end do
    call transaction%commit()

    write (number, '(i0)') step
    call file%add_collective_tag("step-"//number, rank, rank_count, replace=.true.)
    if (rank == 0 .and. mod(int(step), CHECKPOINT_INTERVAL) == 0) then
      call file%add_tag("checkpoint-"//number, selector="step-"//number)
    end if
  end subroutine

  subroutine read_field()
    type(piecelog_snapshot) :: snapshot
    integer(int64) :: header(2)
    integer :: level
    call file%pin(snapshot, "checkpoint-*")
    call snapshot%read_into(0_int64, header)
    step = header(1)
    do level = 0, LEVEL_COUNT - 1
      call snapshot%read_strided(compute_offset(first, level), (last(1) - first(1) + 1)*CELL_BYTES, &
                                 ROW_BYTES, field(first(1):last(1), first(2):last(2), level))
    end do
    call snapshot%unpin()
  end subroutine

  integer(int64) function compute_offset(cell, level)
    integer, intent(in) :: cell(2), level
    compute_offset = HEADER_BYTES + (level*GRID_SHAPE(2) + cell(2))*ROW_BYTES + cell(1)*CELL_BYTES
  end function

  subroutine decompose_grid()
    integer :: block_counts(2), block(2)
    block_counts = 0
    call MPI_Comm_size(MPI_COMM_WORLD, rank_count)
    call MPI_Dims_create(rank_count, 2, block_counts)
    call MPI_Cart_create(MPI_COMM_WORLD, 2, block_counts, [.true., .true.], .false., communicator)
    call MPI_Comm_rank(communicator, rank)
    call MPI_Cart_coords(communicator, rank, 2, block)
    first = block*GRID_SHAPE/block_counts
    last = (block + 1)*GRID_SHAPE/block_counts - 1
    allocate (field(first(1) - 1:last(1) + 1, first(2) - 1:last(2) + 1, 0:LEVEL_COUNT - 1))
    field = 0
  end subroutine

  subroutine initialize_field()
    integer :: x, y, level
    step = 0
    do concurrent(x=first(1):last(1), y=first(2):last(2), level=0:LEVEL_COUNT - 1)
      field(x, y, level) = 300 - abs(y - 90)/2 - 10*level + 3*mod(7*(x/12) + 3*(y/12), 5)
    end do
  end subroutine

  !> Replaces each cell by the mean of itself and its western, southern and northern neighbors.
  subroutine advance_field()
    field = ((field + cshift(field, -1, 1)) + (cshift(field, -1, 2) + cshift(field, 1, 2)))/4
  end subroutine

  subroutine exchange_halos()
    field(first(1) - 1, :, :) = shift_cells(field(last(1), :, :), 0, 1)
    field(last(1) + 1, :, :) = shift_cells(field(first(1), :, :), 0, -1)
    field(:, first(2) - 1, :) = shift_cells(field(:, last(2), :), 1, 1)
    field(:, last(2) + 1, :) = shift_cells(field(:, first(2), :), 1, -1)
  end subroutine

  !> Sends `cells` to the next rank in one direction, and returns those of the opposite neighbor.
  function shift_cells(cells, axis, displacement) result(received)
    real(real32), intent(in) :: cells(:, :)
    integer, intent(in) :: axis, displacement
    real(real32) :: received(size(cells, 1), size(cells, 2))
    integer :: source, destination
    received = cells
    call MPI_Cart_shift(communicator, axis, displacement, source, destination)
    call MPI_Sendrecv_replace(received, size(received), MPI_REAL4, destination, 0, source, 0, &
                              communicator, MPI_STATUS_IGNORE)
  end function
end program
