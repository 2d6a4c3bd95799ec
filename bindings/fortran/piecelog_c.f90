!> The declarations of piecelog.h that the module `piecelog` uses.
module piecelog_c
  use, intrinsic :: iso_c_binding
  implicit none

  type, bind(c) :: c_range
    integer(c_int64_t) :: offset
    type(c_ptr) :: data
    integer(c_size_t) :: size
    integer(c_int64_t) :: length = 0, stride = 0
  end type

  type, bind(c) :: piecelog_file_status
    integer(c_int64_t) :: version, size, oldest_contiguous_version
  end type

  interface
    integer(c_int) function c_reject_argument(message) bind(c, name="piecelog_reject_argument")
      import
      character(kind=c_char), intent(in) :: message(*)
    end function

    integer(c_size_t) function c_strlen(text) bind(c, name="strlen")
      import
      type(c_ptr), value :: text
    end function

    type(c_ptr) function c_get_error_message() bind(c, name="piecelog_get_error_message")
      import
    end function

    integer(c_int) function c_connect(config, timeout_seconds, client) &
        bind(c, name="piecelog_connect")
      import
      character(kind=c_char), intent(in), optional :: config(*)
      real(c_double), value :: timeout_seconds
      type(c_ptr), intent(inout) :: client
    end function

    subroutine c_disconnect(client) bind(c, name="piecelog_disconnect")
      import
      type(c_ptr), value :: client
    end subroutine

    integer(c_int) function c_create(client, path, exist_ok, file) bind(c, name="piecelog_create")
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: path(*)
      logical(c_bool), value :: exist_ok
      type(c_ptr), intent(inout) :: file
    end function

    integer(c_int) function c_open(client, path, allow_stale, file) bind(c, name="piecelog_open")
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: path(*)
      logical(c_bool), value :: allow_stale
      type(c_ptr), intent(inout) :: file
    end function

    subroutine c_close(file) bind(c, name="piecelog_close")
      import
      type(c_ptr), value :: file
    end subroutine

    integer(c_int) function c_stat(file, status) bind(c, name="piecelog_stat")
      import
      type(c_ptr), value :: file
      type(piecelog_file_status), intent(out) :: status
    end function

    integer(c_int) function c_rename(client, source, target, replace) &
        bind(c, name="piecelog_rename")
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: source(*), target(*)
      logical(c_bool), value :: replace
    end function

    integer(c_int) function c_remove(client, path) bind(c, name="piecelog_remove")
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: path(*)
    end function

    integer(c_int) function c_writev(file, ranges, range_count, version) &
        bind(c, name="piecelog_writev")
      import
      type(c_ptr), value :: file
      type(c_range), intent(in) :: ranges(*)
      integer(c_size_t), value :: range_count
      integer(c_int64_t), intent(out), optional :: version
    end function

    integer(c_int) function c_write_if_unchanged(file, ranges, range_count, since, version) &
        bind(c, name="piecelog_write_if_unchanged")
      import
      type(c_ptr), value :: file
      type(c_range), intent(in) :: ranges(*)
      integer(c_size_t), value :: range_count
      integer(c_int64_t), value :: since
      integer(c_int64_t), intent(out), optional :: version
    end function

    integer(c_int) function c_append(file, data, size, version, offset) &
        bind(c, name="piecelog_append")
      import
      type(c_ptr), value :: file, data
      integer(c_size_t), value :: size
      integer(c_int64_t), intent(out), optional :: version, offset
    end function

    integer(c_int) function c_truncate(file, size, version) bind(c, name="piecelog_truncate")
      import
      type(c_ptr), value :: file
      integer(c_int64_t), value :: size
      integer(c_int64_t), intent(out), optional :: version
    end function

    integer(c_int) function c_start_write(file, ranges, range_count, request) &
        bind(c, name="piecelog_start_write")
      import
      type(c_ptr), value :: file
      type(c_range), intent(in) :: ranges(*)
      integer(c_size_t), value :: range_count
      type(c_ptr), intent(inout) :: request
    end function

    logical(c_bool) function c_test_request(request) bind(c, name="piecelog_test_request")
      import
      type(c_ptr), value :: request
    end function

    integer(c_int) function c_wait_request(request, version) bind(c, name="piecelog_wait_request")
      import
      type(c_ptr), value :: request
      integer(c_int64_t), intent(out), optional :: version
    end function

    integer(c_int) function c_begin_transaction(file, mode, transaction) &
        bind(c, name="piecelog_begin_transaction")
      import
      type(c_ptr), value :: file
      integer(c_int), value :: mode
      type(c_ptr), intent(inout) :: transaction
    end function

    integer(c_int) function c_transaction_writev(transaction, ranges, range_count) &
        bind(c, name="piecelog_transaction_writev")
      import
      type(c_ptr), value :: transaction
      type(c_range), intent(in) :: ranges(*)
      integer(c_size_t), value :: range_count
    end function

    integer(c_int) function c_commit(transaction, version) bind(c, name="piecelog_commit")
      import
      type(c_ptr), value :: transaction
      integer(c_int64_t), intent(out), optional :: version
    end function

    subroutine c_abort(transaction) bind(c, name="piecelog_abort")
      import
      type(c_ptr), value :: transaction
    end subroutine

    integer(c_int) function c_read( &
        file, offset, buffer, size, selector, allow_stale, byte_count, version) &
        bind(c, name="piecelog_read")
      import
      type(c_ptr), value :: file, buffer
      integer(c_int64_t), value :: offset
      integer(c_size_t), value :: size
      character(kind=c_char), intent(in), optional :: selector(*)
      logical(c_bool), value :: allow_stale
      integer(c_size_t), intent(out), optional :: byte_count
      integer(c_int64_t), intent(out), optional :: version
    end function

    integer(c_int) function c_pin(file, selector, snapshot, version, size) &
        bind(c, name="piecelog_pin")
      import
      type(c_ptr), value :: file
      character(kind=c_char), intent(in), optional :: selector(*)
      type(c_ptr), intent(inout) :: snapshot
      integer(c_int64_t), intent(out), optional :: version, size
    end function

    subroutine c_unpin(snapshot) bind(c, name="piecelog_unpin")
      import
      type(c_ptr), value :: snapshot
    end subroutine

    integer(c_int) function c_read_into(snapshot, offset, buffer, size, byte_count) &
        bind(c, name="piecelog_read_into")
      import
      type(c_ptr), value :: snapshot, buffer
      integer(c_int64_t), value :: offset
      integer(c_size_t), value :: size
      integer(c_size_t), intent(out), optional :: byte_count
    end function

    integer(c_int) function c_read_strided( &
        snapshot, offset, length, stride, buffer, size, byte_count) &
        bind(c, name="piecelog_read_strided")
      import
      type(c_ptr), value :: snapshot, buffer
      integer(c_int64_t), value :: offset, length, stride
      integer(c_size_t), value :: size
      integer(c_size_t), intent(out), optional :: byte_count
    end function

    integer(c_int) function c_add_tag(file, name, selector, ttl_seconds, replace, version) &
        bind(c, name="piecelog_add_tag")
      import
      type(c_ptr), value :: file
      character(kind=c_char), intent(in) :: name(*)
      character(kind=c_char), intent(in), optional :: selector(*)
      real(c_double), value :: ttl_seconds
      logical(c_bool), value :: replace
      integer(c_int64_t), intent(out), optional :: version
    end function

    integer(c_int) function c_add_collective_tag( &
        file, name, rank, rank_count, timeout, ttl, replace, version) &
        bind(c, name="piecelog_add_collective_tag")
      import
      type(c_ptr), value :: file
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int32_t), value :: rank, rank_count
      real(c_double), value :: timeout, ttl
      logical(c_bool), value :: replace
      integer(c_int64_t), intent(out), optional :: version
    end function

    integer(c_int) function c_add_directory_tag( &
        client, path, name, ttl, replace, version) &
        bind(c, name="piecelog_add_directory_tag")
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: path(*), name(*)
      real(c_double), value :: ttl
      logical(c_bool), value :: replace
      integer(c_int64_t), intent(out), optional :: version
    end function

    integer(c_int) function c_add_collective_directory_tag( &
        client, path, name, rank, rank_count, timeout, ttl, replace, version) &
        bind(c, name="piecelog_add_collective_directory_tag")
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: path(*), name(*)
      integer(c_int32_t), value :: rank, rank_count
      real(c_double), value :: timeout, ttl
      logical(c_bool), value :: replace
      integer(c_int64_t), intent(out), optional :: version
    end function

    integer(c_int) function c_remove_directory_tag( &
        client, path, name) &
        bind(c, name="piecelog_remove_directory_tag")
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: path(*), name(*)
    end function

    integer(c_int) function c_wait_for_directory_tag( &
        client, path, selector, timeout, version) &
        bind(c, name="piecelog_wait_for_directory_tag")
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: path(*), selector(*)
      real(c_double), value :: timeout
      integer(c_int64_t), intent(out), optional :: version
    end function

    integer(c_int) function c_pin_path( &
        client, path, snapshot, version, size) &
        bind(c, name="piecelog_pin_path")
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: path(*)
      type(c_ptr), intent(inout) :: snapshot
      integer(c_int64_t), intent(out), optional :: version, size
    end function

    integer(c_int) function c_clone_tree( &
        client, path, target_path) &
        bind(c, name="piecelog_clone_tree")
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: path(*), target_path(*)
    end function

    integer(c_int) function c_restore_tree( &
        client, path, fence) &
        bind(c, name="piecelog_restore_tree")
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: path(*)
      logical(c_bool), value :: fence
    end function

    integer(c_int) function c_remove_tag(file, name) bind(c, name="piecelog_remove_tag")
      import
      type(c_ptr), value :: file
      character(kind=c_char), intent(in) :: name(*)
    end function

    integer(c_int) function c_wait_for_version(file, selector, timeout_seconds, version) &
        bind(c, name="piecelog_wait_for_version")
      import
      type(c_ptr), value :: file
      character(kind=c_char), intent(in) :: selector(*)
      real(c_double), value :: timeout_seconds
      integer(c_int64_t), intent(out), optional :: version
    end function

    integer(c_int) function c_clone(file, target_path, selector, target) &
        bind(c, name="piecelog_clone")
      import
      type(c_ptr), value :: file
      character(kind=c_char), intent(in) :: target_path(*)
      character(kind=c_char), intent(in), optional :: selector(*)
      type(c_ptr), intent(inout) :: target
    end function

    integer(c_int) function c_restore(file, selector, fence, version) &
        bind(c, name="piecelog_restore")
      import
      type(c_ptr), value :: file
      character(kind=c_char), intent(in) :: selector(*)
      logical(c_bool), value :: fence
      integer(c_int64_t), intent(out), optional :: version
    end function
  end interface
end module
