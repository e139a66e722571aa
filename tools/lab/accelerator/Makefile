# Run inside the disk of an emulated host as that is made (../image.py). Never load the module on a real machine.
all: guest
	$(MAKE) -C /usr/lib/modules/$(KERNEL)/build M=$(CURDIR) CONFIG_DEBUG_INFO_BTF_MODULES= modules

guest: guest.c registers.h
	gcc -m32 -O1 -ffreestanding -nostdlib -static -fno-pic -fno-stack-protector -mgeneral-regs-only \
	  -Wl,--build-id=none,-Ttext=0x101000,--section-start=.multiboot=0x100000,-N,--no-warn-rwx-segments -o $@ $<
