!> Presents an array of any type, rank and layout to the C library as consecutive bytes.
!>
!> The `contiguous` attribute cannot do this: gfortran 12 does not pack some arguments, such as an
!> `associate` name for a section.
module piecelog_arrays
  use, intrinsic :: iso_c_binding
  implicit none
  private

  public :: find_array_problem, pack_array, unpack_array

  !> The elements of an array in array element order. A variable must have the `target` attribute.
  type, public :: packed_array
    type(c_ptr) :: address = c_null_ptr
    integer(c_size_t) :: byte_count = 0
    !> The memory at `address` if the array is not contiguous, and otherwise not allocated.
    integer(c_int8_t), allocatable :: copy(:)
  end type

  interface
    integer(c_size_t) function c_get_element_bytes(array) bind(c, name="piecelog_get_element_bytes")
      import
      type(*), intent(in) :: array(..)
    end function

    !> Without `bind(c)`, the next two C functions receive the compiler's own array descriptor.
    logical(c_bool) function piecelog_is_empty_expression(array)
      import
      type(*), intent(in), target :: array(..)
    end function

    logical(c_bool) function piecelog_has_known_element_size(array)
      import
      type(*), intent(in), target :: array(..)
    end function

    logical(c_bool) function c_is_contiguous(array) bind(c, name="piecelog_is_contiguous")
      import
      type(*), intent(in) :: array(..)
    end function

    subroutine c_copy_elements(array, packed, is_unpacking) bind(c, name="piecelog_copy_elements")
      import
      type(*) :: array(..)
      type(c_ptr), value :: packed
      logical(c_bool), value :: is_unpacking
    end subroutine
  end interface

contains

  !> Allocates `problem` if gfortran 12 does not describe the elements of `array` unambiguously.
  subroutine find_array_problem(array, problem)
    type(*), intent(in), target :: array(..)
    character(:), allocatable, intent(out) :: problem
    if (rank(array) == 0) then
      ! The length of a character scalar is incorrect.
      problem = "data must be an array; pass a scalar x as [x]"
    else if (size(array, kind=c_size_t) < 0) then
      if (piecelog_is_empty_expression(array)) return
      problem = "data is an assumed-size array, a section x(i:i-2) or an empty expression; pass &
        &x(1:n) with n >= 0, or assign the expression to an allocatable array and pass that"
    else if (size(array, kind=c_size_t) > 0) then
      if (piecelog_has_known_element_size(array)) return
      problem = "the compiler does not pass the element size of data; pass a polymorphic array &
        &under `type is`, and a component as a%b instead of through a pointer"
    end if
  end subroutine

  subroutine pack_array(array, packed)
    type(*), intent(in), target :: array(..)
    type(packed_array), intent(out), target :: packed
    if (size(array, kind=c_size_t) <= 0) return
    packed%byte_count = c_get_element_bytes(array)*size(array, kind=c_size_t)
    if (packed%byte_count == 0) return
    if (c_is_contiguous(array)) then
      packed%address = c_loc(array)
    else
      allocate (packed%copy(packed%byte_count))
      packed%address = c_loc(packed%copy)
      call c_copy_elements(array, packed%address, is_unpacking=.false._c_bool)
    end if
  end subroutine

  !> Stores the changes to `packed` in the array from which it was made.
  subroutine unpack_array(packed, array)
    type(packed_array), intent(in), target :: packed
    type(*), intent(inout), target :: array(..)
    if (allocated(packed%copy)) then
      call c_copy_elements(array, packed%address, is_unpacking=.true._c_bool)
    end if
  end subroutine
end module
