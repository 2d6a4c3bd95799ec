# Installs the C library (`make install`) and the Fortran module (`make install-fortran`).

PREFIX ?= /usr/local
PROFILE ?= release
CFLAGS ?= -O2
FFLAGS ?= -O2
CARGO_TARGET_DIR ?= ../target
ifeq ($(origin FC),default)
FC := gfortran
endif

BUILD_DIRECTORY := $(CARGO_TARGET_DIR)/$(PROFILE:dev=debug)
VERSION := $(lastword $(subst @, ,$(shell cargo pkgid piecelog-c)))
FORTRAN_MODULES := piecelog_arrays piecelog_c piecelog
TARGET := $(DESTDIR)$(PREFIX)
EXPAND_TEMPLATE := sed -e 's|@PREFIX@|$(abspath $(PREFIX))|' -e 's|@VERSION@|$(VERSION)|'

.PHONY: library install install-fortran

library:
	cargo build --locked --profile $(PROFILE) -p piecelog-c

install: library
	install -d $(TARGET)/include $(TARGET)/lib/pkgconfig
	install -m 644 c/include/piecelog.h $(TARGET)/include
	install $(BUILD_DIRECTORY)/libpiecelog_c.so $(TARGET)/lib/libpiecelog.so
	$(EXPAND_TEMPLATE) c/piecelog.pc.in > $(TARGET)/lib/pkgconfig/piecelog.pc

install-fortran: install
	install -d $(BUILD_DIRECTORY)/fortran $(TARGET)/include/piecelog
	cd $(BUILD_DIRECTORY)/fortran && \
		$(CC) $(CFLAGS) -fPIC -c $(CURDIR)/fortran/array_layout.c && \
		$(FC) $(FFLAGS) -fPIC -c $(FORTRAN_MODULES:%=$(CURDIR)/fortran/%.f90)
	$(AR) rcs $(TARGET)/lib/libpiecelog_fortran.a $(BUILD_DIRECTORY)/fortran/*.o
	install -m 644 $(BUILD_DIRECTORY)/fortran/*.mod $(TARGET)/include/piecelog
	$(EXPAND_TEMPLATE) fortran/piecelog-fortran.pc.in > $(TARGET)/lib/pkgconfig/piecelog-fortran.pc
