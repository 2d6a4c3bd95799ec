!> The Fortran client of piecelog, a thin layer over the C library.
!>
!> Data is an array of any type, rank and memory layout. Offsets, lengths and strides
!> count bytes from 0. A selector is a version number in decimal, or a tag name or pattern.
!> A failure stops the program with its message, unless the optional argument `stat` is present.
module piecelog
  use piecelog_arrays
  use piecelog_c
  implicit none
  private

  public :: piecelog_file_status, piecelog_get_message

  !> The values of `stat`. Every failure except OUTCOME_UNKNOWN means that nothing was applied.
  integer, parameter, public :: &
    PIECELOG_STATUS_OK = 0, PIECELOG_STATUS_NOT_FOUND = 1, PIECELOG_STATUS_ALREADY_EXISTS = 2, &
    PIECELOG_STATUS_INVALID_ARGUMENT = 3, PIECELOG_STATUS_PERMISSION_DENIED = 4, &
    PIECELOG_STATUS_VERSION_EXPIRED = 5, PIECELOG_STATUS_VERSION_NOT_FOUND = 6, &
    PIECELOG_STATUS_CONFLICT = 7, PIECELOG_STATUS_FENCED = 8, PIECELOG_STATUS_NO_SPACE = 9, &
    PIECELOG_STATUS_CORRUPTION = 10, PIECELOG_STATUS_UNAVAILABLE = 11, &
    PIECELOG_STATUS_OUTCOME_UNKNOWN = 12, PIECELOG_STATUS_WAIT_TIMEOUT = 13, &
    PIECELOG_STATUS_NOT_A_DIRECTORY = 14, PIECELOG_STATUS_IS_A_DIRECTORY = 15, &
    PIECELOG_STATUS_DIRECTORY_NOT_EMPTY = 16

  integer, parameter, public :: &
    PIECELOG_MODE_WRITE = 0, PIECELOG_MODE_APPEND = 1, PIECELOG_MODE_REPLACE = 2

  type, public :: piecelog_client
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: connect => connect_client, disconnect => disconnect_client
    procedure :: create => create_file, open => open_file
    procedure :: rename => rename_path, remove => remove_path
  end type

  type, public :: piecelog_file
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: close => close_file, stat => get_file_status
    procedure :: write => write_range, writev => write_ranges, write_strided, start_write
    procedure :: append => append_data, truncate => truncate_file, begin_transaction
    procedure :: read => read_range, pin => pin_version
    procedure :: add_tag, add_collective_tag, remove_tag, wait_for_version
    procedure :: clone => clone_version, restore => restore_version
  end type

  type, public :: piecelog_request
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: test => test_request, wait => wait_request
  end type

  type, public :: piecelog_transaction
    type(c_ptr), private :: handle = c_null_ptr
  contains
    procedure :: write => add_transaction_range, commit => commit_transaction
    procedure :: abort => abort_transaction
  end type

  type, public :: piecelog_snapshot
    type(c_ptr), private :: handle = c_null_ptr
    integer(c_int64_t) :: version = 0, size = 0
  contains
    procedure :: read_into, read_strided, unpin => unpin_snapshot
  end type

contains

  !> Returns the message of this thread's latest failure.
  function piecelog_get_message() result(message)
    character(:), allocatable :: message
    character(kind=c_char), pointer :: characters(:)
    call c_f_pointer(c_get_error_message(), characters, [c_strlen(c_get_error_message())])
    allocate (character(size(characters)) :: message)
    if (len(message) > 0) message = transfer(characters, message)
  end function

  !> `config` defaults to PIECELOG_CONFIG or the default local cluster, and `timeout` to 60 seconds.
  subroutine connect_client(client, config, timeout, stat)
    class(piecelog_client), intent(out) :: client
    character(*), intent(in), optional :: config
    real(c_double), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    character(kind=c_char), allocatable :: c_config(:)
    if (present(config)) c_config = encode_text(config)
    call check_status(c_connect(c_config, get_seconds(timeout), client%handle), stat)
  end subroutine

  subroutine disconnect_client(client)
    class(piecelog_client), intent(inout) :: client
    call c_disconnect(take_handle(client%handle))
  end subroutine

  subroutine create_file(client, path, file, exist_ok, stat)
    class(piecelog_client), intent(in) :: client
    character(*), intent(in) :: path
    type(piecelog_file), intent(out) :: file
    logical, intent(in), optional :: exist_ok
    integer, intent(out), optional :: stat
    call check_status( &
      c_create(client%handle, encode_text(path), get_flag(exist_ok), file%handle), stat)
  end subroutine

  subroutine open_file(client, path, file, allow_stale, stat)
    class(piecelog_client), intent(in) :: client
    character(*), intent(in) :: path
    type(piecelog_file), intent(out) :: file
    logical, intent(in), optional :: allow_stale
    integer, intent(out), optional :: stat
    call check_status( &
      c_open(client%handle, encode_text(path), get_flag(allow_stale), file%handle), stat)
  end subroutine

  subroutine rename_path(client, source, target, replace, stat)
    class(piecelog_client), intent(in) :: client
    character(*), intent(in) :: source, target
    logical, intent(in), optional :: replace
    integer, intent(out), optional :: stat
    call check_status( &
      c_rename(client%handle, encode_text(source), encode_text(target), get_flag(replace)), stat)
  end subroutine

  subroutine remove_path(client, path, stat)
    class(piecelog_client), intent(in) :: client
    character(*), intent(in) :: path
    integer, intent(out), optional :: stat
    call check_status(c_remove(client%handle, encode_text(path)), stat)
  end subroutine

  subroutine close_file(file)
    class(piecelog_file), intent(inout) :: file
    call c_close(take_handle(file%handle))
  end subroutine

  subroutine get_file_status(file, status, stat)
    class(piecelog_file), intent(in) :: file
    type(piecelog_file_status), intent(out) :: status
    integer, intent(out), optional :: stat
    call check_status(c_stat(file%handle, status), stat)
  end subroutine

  subroutine write_range(file, offset, data, version, if_unchanged_since, stat)
    class(piecelog_file), intent(in) :: file
    integer(c_int64_t), intent(in) :: offset
    type(*), intent(in), target :: data(..)
    integer(c_int64_t), intent(out), optional :: version
    integer(c_int64_t), intent(in), optional :: if_unchanged_since
    integer, intent(out), optional :: stat
    type(packed_array), target :: packed
    if (.not. prepare_array(data, packed, stat)) return
    call commit_ranges(file, [build_range(offset, packed)], version, if_unchanged_since, stat)
  end subroutine

  !> Writes `data` in rows of `length` bytes, of which row i goes to `offset + i * stride`.
  subroutine write_strided(file, offset, length, stride, data, version, if_unchanged_since, stat)
    class(piecelog_file), intent(in) :: file
    integer(c_int64_t), intent(in) :: offset, length, stride
    type(*), intent(in), target :: data(..)
    integer(c_int64_t), intent(out), optional :: version
    integer(c_int64_t), intent(in), optional :: if_unchanged_since
    integer, intent(out), optional :: stat
    type(packed_array), target :: packed
    if (.not. prepare_array(data, packed, stat)) return
    call commit_ranges( &
      file, [build_range(offset, packed, length, stride)], version, if_unchanged_since, stat)
  end subroutine

  !> Writes consecutive parts of `data` as one version: `lengths(i)` bytes go to `offsets(i)`.
  subroutine write_ranges(file, offsets, lengths, data, version, if_unchanged_since, stat)
    class(piecelog_file), intent(in) :: file
    integer(c_int64_t), intent(in) :: offsets(:), lengths(:)
    type(*), intent(in), target :: data(..)
    integer(c_int64_t), intent(out), optional :: version
    integer(c_int64_t), intent(in), optional :: if_unchanged_since
    integer, intent(out), optional :: stat
    type(c_range), allocatable :: ranges(:)
    integer(c_int8_t), pointer :: bytes(:)
    type(packed_array), target :: packed
    integer :: index
    if (.not. prepare_array(data, packed, stat)) return
    call c_f_pointer(packed%address, bytes, [packed%byte_count])
    if (size(lengths) /= size(offsets) .or. any(lengths < 0) &
        .or. sum(lengths) /= packed%byte_count) then
      call reject_argument( &
        "lengths must have one entry per offset and add up to the size of data", stat)
      return
    end if
    allocate (ranges(size(offsets)))
    do index = 1, size(offsets)
      ranges(index) = c_range(offsets(index), c_loc(bytes), lengths(index))
      bytes => bytes(lengths(index) + 1:)
    end do
    call commit_ranges(file, ranges, version, if_unchanged_since, stat)
  end subroutine

  subroutine append_data(file, data, version, offset, stat)
    class(piecelog_file), intent(in) :: file
    type(*), intent(in), target :: data(..)
    integer(c_int64_t), intent(out), optional :: version, offset
    integer, intent(out), optional :: stat
    type(packed_array), target :: packed
    if (.not. prepare_array(data, packed, stat)) return
    call check_status( &
      c_append(file%handle, packed%address, packed%byte_count, version, offset), stat)
  end subroutine

  subroutine truncate_file(file, size, version, stat)
    class(piecelog_file), intent(in) :: file
    integer(c_int64_t), intent(in) :: size
    integer(c_int64_t), intent(out), optional :: version
    integer, intent(out), optional :: stat
    call check_status(c_truncate(file%handle, size, version), stat)
  end subroutine

  !> Copies `data` and writes it in the background, in rows if `length` and `stride` are present.
  subroutine start_write(file, offset, data, request, length, stride, stat)
    class(piecelog_file), intent(in) :: file
    integer(c_int64_t), intent(in) :: offset
    type(*), intent(in), target :: data(..)
    type(piecelog_request), intent(out) :: request
    integer(c_int64_t), intent(in), optional :: length, stride
    integer, intent(out), optional :: stat
    type(packed_array), target :: packed
    if (.not. prepare_array(data, packed, stat)) return
    call check_status(c_start_write( &
      file%handle, [build_range(offset, packed, length, stride)], 1_c_size_t, request%handle), stat)
  end subroutine

  !> Returns whether `wait` would return at once.
  logical function test_request(request)
    class(piecelog_request), intent(in) :: request
    test_request = c_test_request(request%handle)
  end function

  subroutine wait_request(request, version, stat)
    class(piecelog_request), intent(inout) :: request
    integer(c_int64_t), intent(out), optional :: version
    integer, intent(out), optional :: stat
    call check_status(c_wait_request(take_handle(request%handle), version), stat)
  end subroutine

  subroutine begin_transaction(file, transaction, mode, stat)
    class(piecelog_file), intent(in) :: file
    type(piecelog_transaction), intent(out) :: transaction
    integer, intent(in), optional :: mode
    integer, intent(out), optional :: stat
    integer(c_int) :: c_mode
    c_mode = PIECELOG_MODE_WRITE
    if (present(mode)) c_mode = mode
    call check_status(c_begin_transaction(file%handle, c_mode, transaction%handle), stat)
  end subroutine

  !> Adds `data` to the transaction, in rows if `length` and `stride` are present.
  subroutine add_transaction_range(transaction, offset, data, length, stride, stat)
    class(piecelog_transaction), intent(inout) :: transaction
    integer(c_int64_t), intent(in) :: offset
    type(*), intent(in), target :: data(..)
    integer(c_int64_t), intent(in), optional :: length, stride
    integer, intent(out), optional :: stat
    type(packed_array), target :: packed
    if (.not. prepare_array(data, packed, stat)) return
    call check_status(c_transaction_writev( &
      transaction%handle, [build_range(offset, packed, length, stride)], 1_c_size_t), stat)
  end subroutine

  subroutine commit_transaction(transaction, version, stat)
    class(piecelog_transaction), intent(inout) :: transaction
    integer(c_int64_t), intent(out), optional :: version
    integer, intent(out), optional :: stat
    call check_status(c_commit(take_handle(transaction%handle), version), stat)
  end subroutine

  subroutine abort_transaction(transaction)
    class(piecelog_transaction), intent(inout) :: transaction
    call c_abort(take_handle(transaction%handle))
  end subroutine

  !> Fills `buffer` from one version. `byte_count` is short only at the end of the file.
  subroutine read_range(file, offset, buffer, selector, allow_stale, byte_count, version, stat)
    class(piecelog_file), intent(in) :: file
    integer(c_int64_t), intent(in) :: offset
    type(*), intent(inout), target :: buffer(..)
    character(*), intent(in), optional :: selector
    logical, intent(in), optional :: allow_stale
    integer(c_size_t), intent(out), optional :: byte_count
    integer(c_int64_t), intent(out), optional :: version
    integer, intent(out), optional :: stat
    character(kind=c_char), allocatable :: c_selector(:)
    type(packed_array), target :: packed
    if (present(selector)) c_selector = encode_text(selector)
    if (.not. prepare_array(buffer, packed, stat)) return
    call check_status(c_read(file%handle, offset, packed%address, packed%byte_count, c_selector, &
                             get_flag(allow_stale), byte_count, version), stat)
    call unpack_array(packed, buffer)
  end subroutine

  subroutine pin_version(file, snapshot, selector, stat)
    class(piecelog_file), intent(in) :: file
    type(piecelog_snapshot), intent(out) :: snapshot
    character(*), intent(in), optional :: selector
    integer, intent(out), optional :: stat
    character(kind=c_char), allocatable :: c_selector(:)
    if (present(selector)) c_selector = encode_text(selector)
    call check_status( &
      c_pin(file%handle, c_selector, snapshot%handle, snapshot%version, snapshot%size), stat)
  end subroutine

  subroutine unpin_snapshot(snapshot)
    class(piecelog_snapshot), intent(inout) :: snapshot
    call c_unpin(take_handle(snapshot%handle))
  end subroutine

  subroutine read_into(snapshot, offset, buffer, byte_count, stat)
    class(piecelog_snapshot), intent(in) :: snapshot
    integer(c_int64_t), intent(in) :: offset
    type(*), intent(inout), target :: buffer(..)
    integer(c_size_t), intent(out), optional :: byte_count
    integer, intent(out), optional :: stat
    type(packed_array), target :: packed
    if (.not. prepare_array(buffer, packed, stat)) return
    call check_status( &
      c_read_into(snapshot%handle, offset, packed%address, packed%byte_count, byte_count), stat)
    call unpack_array(packed, buffer)
  end subroutine

  !> Fills `buffer` with rows of `length` bytes, of which row i is at `offset + i * stride`.
  subroutine read_strided(snapshot, offset, length, stride, buffer, byte_count, stat)
    class(piecelog_snapshot), intent(in) :: snapshot
    integer(c_int64_t), intent(in) :: offset, length, stride
    type(*), intent(inout), target :: buffer(..)
    integer(c_size_t), intent(out), optional :: byte_count
    integer, intent(out), optional :: stat
    type(packed_array), target :: packed
    if (.not. prepare_array(buffer, packed, stat)) return
    call check_status(c_read_strided(snapshot%handle, offset, length, stride, packed%address, &
                                     packed%byte_count, byte_count), stat)
    call unpack_array(packed, buffer)
  end subroutine

  subroutine add_tag(file, name, selector, ttl, replace, version, stat)
    class(piecelog_file), intent(in) :: file
    character(*), intent(in) :: name
    character(*), intent(in), optional :: selector
    real(c_double), intent(in), optional :: ttl
    logical, intent(in), optional :: replace
    integer(c_int64_t), intent(out), optional :: version
    integer, intent(out), optional :: stat
    character(kind=c_char), allocatable :: c_selector(:)
    if (present(selector)) c_selector = encode_text(selector)
    call check_status(c_add_tag(file%handle, encode_text(name), c_selector, get_seconds(ttl), &
                                get_flag(replace), version), stat)
  end subroutine

  !> Waits until all `rank_count` ranks have called, then tags the latest version.
  subroutine add_collective_tag(file, name, rank, rank_count, timeout, ttl, replace, version, stat)
    class(piecelog_file), intent(in) :: file
    character(*), intent(in) :: name
    integer(c_int32_t), intent(in) :: rank, rank_count
    real(c_double), intent(in), optional :: timeout, ttl
    logical, intent(in), optional :: replace
    integer(c_int64_t), intent(out), optional :: version
    integer, intent(out), optional :: stat
    call check_status(c_add_collective_tag( &
      file%handle, encode_text(name), rank, rank_count, get_seconds(timeout), get_seconds(ttl), &
      get_flag(replace), version), stat)
  end subroutine

  subroutine remove_tag(file, name, stat)
    class(piecelog_file), intent(in) :: file
    character(*), intent(in) :: name
    integer, intent(out), optional :: stat
    call check_status(c_remove_tag(file%handle, encode_text(name)), stat)
  end subroutine

  subroutine wait_for_version(file, selector, timeout, version, stat)
    class(piecelog_file), intent(in) :: file
    character(*), intent(in) :: selector
    real(c_double), intent(in), optional :: timeout
    integer(c_int64_t), intent(out), optional :: version
    integer, intent(out), optional :: stat
    call check_status( &
      c_wait_for_version(file%handle, encode_text(selector), get_seconds(timeout), version), stat)
  end subroutine

  subroutine clone_version(file, target_path, target, selector, stat)
    class(piecelog_file), intent(in) :: file
    character(*), intent(in) :: target_path
    type(piecelog_file), intent(out) :: target
    character(*), intent(in), optional :: selector
    integer, intent(out), optional :: stat
    character(kind=c_char), allocatable :: c_selector(:)
    if (present(selector)) c_selector = encode_text(selector)
    call check_status( &
      c_clone(file%handle, encode_text(target_path), c_selector, target%handle), stat)
  end subroutine

  subroutine restore_version(file, selector, fence, version, stat)
    class(piecelog_file), intent(in) :: file
    character(*), intent(in) :: selector
    logical, intent(in), optional :: fence
    integer(c_int64_t), intent(out), optional :: version
    integer, intent(out), optional :: stat
    call check_status(c_restore(file%handle, encode_text(selector), get_flag(fence), version), stat)
  end subroutine

  subroutine commit_ranges(file, ranges, version, if_unchanged_since, stat)
    class(piecelog_file), intent(in) :: file
    type(c_range), intent(in) :: ranges(:)
    integer(c_int64_t), intent(out), optional :: version
    integer(c_int64_t), intent(in), optional :: if_unchanged_since
    integer, intent(out), optional :: stat
    integer(c_size_t) :: range_count
    range_count = size(ranges)
    if (present(if_unchanged_since)) then
      call check_status( &
        c_write_if_unchanged(file%handle, ranges, range_count, if_unchanged_since, version), stat)
    else
      call check_status(c_writev(file%handle, ranges, range_count, version), stat)
    end if
  end subroutine

  subroutine check_status(status, stat)
    integer(c_int), intent(in) :: status
    integer, intent(out), optional :: stat
    if (present(stat)) then
      stat = status
    else if (status /= PIECELOG_STATUS_OK) then
      error stop "piecelog: "//piecelog_get_message()
    end if
  end subroutine

  subroutine reject_argument(message, stat)
    character(*), intent(in) :: message
    integer, intent(out), optional :: stat
    call check_status(c_reject_argument(encode_text(message)), stat)
  end subroutine

  !> Packs `array`, or else reports an invalid argument and returns false.
  logical function prepare_array(array, packed, stat) result(is_valid)
    type(*), intent(in), target :: array(..)
    type(packed_array), intent(out), target :: packed
    integer, intent(out), optional :: stat
    character(:), allocatable :: problem
    call find_array_problem(array, problem)
    is_valid = .not. allocated(problem)
    if (is_valid) then
      call pack_array(array, packed)
    else
      call reject_argument(problem, stat)
    end if
  end function

  type(c_range) function build_range(offset, packed, length, stride) result(range)
    integer(c_int64_t), intent(in) :: offset
    type(packed_array), intent(in) :: packed
    integer(c_int64_t), intent(in), optional :: length, stride
    range = c_range(offset, packed%address, packed%byte_count)
    if (present(length)) range%length = length
    if (present(stride)) range%stride = stride
  end function

  function encode_text(text) result(characters)
    character(*), intent(in) :: text
    character(kind=c_char) :: characters(len_trim(text) + 1)
    characters = transfer(trim(text)//c_null_char, characters)
  end function

  logical(c_bool) function get_flag(flag)
    logical, intent(in), optional :: flag
    get_flag = .false.
    if (present(flag)) get_flag = flag
  end function

  !> The C library reads a negative number as an absent argument.
  real(c_double) function get_seconds(seconds)
    real(c_double), intent(in), optional :: seconds
    get_seconds = -1
    if (present(seconds)) get_seconds = seconds
  end function

  type(c_ptr) function take_handle(handle)
    type(c_ptr), intent(inout) :: handle
    take_handle = handle
    handle = c_null_ptr
  end function
end module
