# Installs the C library (`make install`), the Fortran module (`make install-fortran`) and the MPI-IO
# layer (`make install-mpiio`).

PREFIX ?= /usr/local
PROFILE ?= release
FFLAGS ?= -O2
CFLAGS ?= -O2
# The layer is built for each of these, as libpiecelog_mpiio_mpich.so or libpiecelog_mpiio_openmpi.so.
MPICC ?= $(or $(wildcard /usr/bin/mpicc.mpich /usr/bin/mpicc.openmpi),mpicc)
CARGO_TARGET_DIR ?= ../target
ifeq ($(origin FC),default)
FC := gfortran
endif

BUILD_DIRECTORY := $(CARGO_TARGET_DIR)/$(PROFILE:dev=debug)
VERSION := $(lastword $(subst @, ,$(shell cargo pkgid piecelog-c)))
# Each compiler and set of flags has its own modules.
FORTRAN_DIRECTORY := $(BUILD_DIRECTORY)/fortran-$(firstword $(shell echo '$(FC) $(FFLAGS)' | cksum))
TARGET := $(DESTDIR)$(PREFIX)
EXPAND_TEMPLATE := sed -e 's|@PREFIX@|$(abspath $(PREFIX))|' -e 's|@VERSION@|$(VERSION)|'

.PHONY: library mpiio-library install install-fortran install-mpiio

library:
	cargo build --locked --profile $(PROFILE) -p piecelog-c

mpiio-library:
	cargo build --locked --profile $(PROFILE) -p piecelog-mpiio

install: library
	install -d $(TARGET)/include $(TARGET)/lib/pkgconfig
	install -m 644 c/include/piecelog.h $(TARGET)/include
	install $(BUILD_DIRECTORY)/libpiecelog_c.so $(TARGET)/lib/libpiecelog.so
	$(EXPAND_TEMPLATE) c/piecelog.pc.in > $(TARGET)/lib/pkgconfig/piecelog.pc

$(FORTRAN_DIRECTORY)/libpiecelog_fortran.a: fortran/piecelog_c.f90 fortran/piecelog.f90.in fortran/expand_arrays.awk
	install -d $(@D)
	awk -f fortran/expand_arrays.awk fortran/piecelog.f90.in > $(@D)/piecelog.f90
	cd $(@D) && $(FC) $(FFLAGS) -fPIC -c $(CURDIR)/fortran/piecelog_c.f90 piecelog.f90
	$(AR) rcs $@ $(@D)/*.o

install-fortran: install $(FORTRAN_DIRECTORY)/libpiecelog_fortran.a
	install -d $(TARGET)/include/piecelog
	install -m 644 $(FORTRAN_DIRECTORY)/libpiecelog_fortran.a $(TARGET)/lib
	install -m 644 $(FORTRAN_DIRECTORY)/*.mod $(TARGET)/include/piecelog
	$(EXPAND_TEMPLATE) fortran/piecelog-fortran.pc.in > $(TARGET)/lib/pkgconfig/piecelog-fortran.pc

install-mpiio: mpiio-library
	install -d $(TARGET)/lib
	install $(BUILD_DIRECTORY)/libpiecelog_mpiio.so $(TARGET)/lib
	set -e; for compiler in $(MPICC); do \
	    name=$$($$compiler -E -dM -include mpi.h -x c /dev/null | grep -q 'define OPEN_MPI' && echo openmpi || echo mpich); \
	    $$compiler $(CFLAGS) -std=gnu11 -fPIC -fvisibility=hidden -shared mpiio/shim/*.c -L$(TARGET)/lib -lpiecelog_mpiio \
	        -Wl,-rpath,'$$ORIGIN' -o $(TARGET)/lib/libpiecelog_mpiio_$$name.so; \
	done
