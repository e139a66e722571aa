// SPDX-License-Identifier: MIT OR GPL-2.0
// The PCI function that a guest sees: its configuration space, its registers and its DMA.
#include <linux/pci_regs.h>
#include <linux/random.h>
#include <linux/unaligned.h>

#include "accel.h"

#define REGION_SHIFT 40

// The device works by itself: it changes a block, and writes the tick's number to the guest's ring by DMA.
void tick(struct work_struct *work)
{
	struct accel *a = container_of(to_delayed_work(work), struct accel, tick);
	struct registers *r = &a->registers;

	guard(mutex)(&a->lock);
	if (runs(a) && r->ring) {
		const u32 next = r->ticks + 1, block = mix(next) % max(a->set.bulk_blocks, 1u);

		if (!vfio_dma_rw(&a->vfio, r->ring + 4 * RING_SLOT(next), (void *)&next, 4, true)) {
			r->ticks = next;
			a->written |= 1ul << next % RING_PAGES;
			a->versions[block]++;
			__set_bit(block, a->dirty);
		}
		if (a->set.regrow_every_ms && jiffies_to_msecs(jiffies - a->regrew_at) >= a->set.regrow_every_ms)
			regrow(a);
		if (a->set.regrow_after_read_ms && a->file && a->initial_done > a->set.initial_blocks &&
		    jiffies_to_msecs(jiffies - a->read_at) >= a->set.regrow_after_read_ms) {
			a->set.regrow_after_read_ms = 0;
			regrow(a);
		}
	}
	schedule_delayed_work(&a->tick, msecs_to_jiffies(max(a->set.tick_ms, 1u)));
}

// The caller holds its lock.
void reset(struct accel *a)
{
	close_stream(a);
	a->state = VFIO_DEVICE_STATE_RUNNING;
	a->registers = (struct registers){ .seed = get_random_u32(), .generation = 1 };
	a->regrew_at = jiffies;
	memset(a->versions, 0, sizeof(a->versions));
}

static void lock_and_reset(struct accel *a)
{
	guard(mutex)(&a->lock);
	reset(a);
}

static u32 read_register(struct accel *a, u32 offset)
{
	switch (offset / 4) {
	case REG_SEED: return a->registers.seed;
	case REG_GENERATION: return a->registers.generation;
	case REG_SUM: return a->registers.sum;
	case REG_TICKS: return a->registers.ticks;
	case REG_RING: return a->registers.ring;
	case REG_DIGEST: return digest(a);
	}
	return 0;
}

static void write_register(struct accel *a, u32 offset, u32 value)
{
	if (!runs(a))
		return;
	if (offset / 4 == REG_GENERATION)
		regrow(a);
	if (offset / 4 == REG_SUM)
		a->registers.sum = a->registers.sum * 31 + value;
	if (offset / 4 == REG_RING)
		a->registers.ring = value;
}

static void write_config(struct accel *a, u32 offset, u8 value)
{
	if (offset == PCI_COMMAND || offset == PCI_COMMAND + 1)
		a->config[offset] = value;
	if (offset > PCI_BASE_ADDRESS_0 && offset < PCI_BASE_ADDRESS_1)
		a->config[offset] = offset == PCI_BASE_ADDRESS_0 + 1 ? value & 0xf0 : value;
}

static ssize_t access(struct accel *a, u8 __user *user, size_t length, loff_t position, bool writes)
{
	const u32 region = position >> REGION_SHIFT, offset = position;
	const bool config = region == VFIO_PCI_CONFIG_REGION_INDEX;
	u8 bytes[sizeof(a->config)] = {};

	if (length > sizeof(bytes) || (config ? offset > sizeof(bytes) - length : region != 0 || length != 4))
		return -EINVAL;
	if (writes && copy_from_user(bytes, user, length))
		return -EFAULT;
	scoped_guard(mutex, &a->lock) {
		for (size_t i = 0; config && writes && i < length; i++)
			write_config(a, offset + i, bytes[i]);
		if (config && !writes)
			memcpy(bytes, a->config + offset, length);
		if (!config && writes)
			write_register(a, offset, get_unaligned_le32(bytes));
		if (!config && !writes)
			put_unaligned_le32(read_register(a, offset), bytes);
	}
	return !writes && copy_to_user(user, bytes, length) ? -EFAULT : length;
}

static ssize_t device_read(struct vfio_device *vfio, char __user *to, size_t length, loff_t *position)
{
	return access(of(vfio), to, length, *position, false);
}

static ssize_t device_write(struct vfio_device *vfio, const char __user *from, size_t length, loff_t *position)
{
	return access(of(vfio), (u8 __user *)from, length, *position, true);
}

static int region_info(struct vfio_device *vfio, struct vfio_region_info *info, struct vfio_info_cap *caps)
{
	if (info->index >= VFIO_PCI_NUM_REGIONS)
		return -EINVAL;
	info->offset = (u64)info->index << REGION_SHIFT;
	info->size = info->index == VFIO_PCI_CONFIG_REGION_INDEX ? 256 : info->index == 0 ? 4096 : 0;
	info->flags = info->size ? VFIO_REGION_INFO_FLAG_READ | VFIO_REGION_INFO_FLAG_WRITE : 0;
	return 0;
}

static long device_ioctl(struct vfio_device *vfio, unsigned int command, unsigned long argument)
{
	// Both answers begin with four words: argsz, flags, and two numbers.
	u32 words[4];

	if (command == VFIO_DEVICE_RESET) {
		lock_and_reset(of(vfio));
		return 0;
	}
	if (command != VFIO_DEVICE_GET_INFO && command != VFIO_DEVICE_GET_IRQ_INFO)
		return -ENOTTY;
	if (copy_from_user(words, (void __user *)argument, sizeof(words)))
		return -EFAULT;
	if (command == VFIO_DEVICE_GET_INFO) {
		words[1] = VFIO_DEVICE_FLAGS_PCI | VFIO_DEVICE_FLAGS_RESET;
		words[2] = VFIO_PCI_NUM_REGIONS;
		words[3] = VFIO_PCI_NUM_IRQS;
	} else {
		words[1] = words[3] = 0;
	}
	return copy_to_user((void __user *)argument, words, sizeof(words)) ? -EFAULT : 0;
}

static int open_device(struct vfio_device *vfio)
{
	struct accel *a = of(vfio);

	lock_and_reset(a);
	memset(a->config, 0, sizeof(a->config));
	put_unaligned_le32(ACCEL_PCI_ID, a->config);
	a->config[PCI_CLASS_DEVICE + 1] = 0x12;
	schedule_delayed_work(&a->tick, 0);
	return 0;
}

static void close_device(struct vfio_device *vfio)
{
	cancel_delayed_work_sync(&of(vfio)->tick);
	lock_and_reset(of(vfio));
}

const struct vfio_device_ops device_operations = {
	.name = "accel",
	.open_device = open_device,
	.close_device = close_device,
	.read = device_read,
	.write = device_write,
	.ioctl = device_ioctl,
	.get_region_info_caps = region_info,
	.bind_iommufd = vfio_iommufd_emulated_bind,
	.unbind_iommufd = vfio_iommufd_emulated_unbind,
	.attach_ioas = vfio_iommufd_emulated_attach_ioas,
	.detach_ioas = vfio_iommufd_emulated_detach_ioas,
};
