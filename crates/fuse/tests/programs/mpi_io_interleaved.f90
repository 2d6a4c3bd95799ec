! Each rank writes every fourth integer of the file PATH, whose value is its index.
program interleaved
    use mpi
    implicit none
    integer, parameter :: value_count = 100000
    integer :: rank, file, view, error, index, values(value_count)
    character(len=4096) :: path

    call mpi_init(error)
    call mpi_comm_rank(mpi_comm_world, rank, error)
    call get_command_argument(1, path)
    values = [(4 * index + rank, index = 0, value_count - 1)]
    call mpi_type_vector(value_count, 1, 4, mpi_integer, view, error)
    call mpi_type_commit(view, error)
    call mpi_file_open(mpi_comm_world, path, mpi_mode_wronly, mpi_info_null, file, error)
    call mpi_file_set_view(file, int(4 * rank, mpi_offset_kind), mpi_integer, view, "native", mpi_info_null, error)
    call mpi_file_write(file, values, value_count, mpi_integer, mpi_status_ignore, error)
    if (error /= mpi_success) error stop
    call mpi_file_close(file, error)
    call mpi_finalize(error)
end program
