// SPDX-License-Identifier: MIT OR GPL-2.0
// The device's own log of its DMA, as mlx5 has one.
//
// Debian's kernel is built without the bitmap through which a driver reports that log, and so fails the ioctl before it
// reaches the driver. This file answers that one call itself, by giving the device's file another ioctl.
#include <linux/fdtable.h>
#include <linux/uaccess.h>

#include "accel.h"

static struct file_operations with_report;
static long (*kernels_ioctl)(struct file *file, unsigned int command, unsigned long argument);

static bool is_file_of(const struct accel *a, const struct file *file)
{
	return file->f_mapping == a->vfio.inode->i_mapping;
}

static long report(struct accel *a, const struct vfio_device_feature_dma_logging_report *range)
{
	u8 __user *bitmap = u64_to_user_ptr(range->bitmap);

	guard(mutex)(&a->lock);
	for (u32 page = 0; page < RING_PAGES; page++) {
		const u64 offset = a->registers.ring + page * PAGE_SIZE - range->iova, bit = offset / range->page_size;
		u8 byte;

		if (offset >= range->length || !__test_and_clear_bit(page, &a->written))
			continue;
		if (get_user(byte, bitmap + bit / 8) || put_user(byte | 1 << bit % 8, bitmap + bit / 8))
			return -EFAULT;
	}
	return 0;
}

static long device_ioctl(struct file *file, unsigned int command, unsigned long argument)
{
	struct {
		u32 size, flags;
		struct vfio_device_feature_dma_logging_report range;
	} call;
	struct accel *a;

	if (command != VFIO_DEVICE_FEATURE || copy_from_user(&call, (void __user *)argument, sizeof(call)) ||
	    call.flags != (VFIO_DEVICE_FEATURE_GET | VFIO_DEVICE_FEATURE_DMA_LOGGING_REPORT))
		return kernels_ioctl(file, command, argument);
	guard(mutex)(&accels_lock);
	list_for_each_entry(a, &accels, node) {
		if (is_file_of(a, file) && call.range.page_size)
			return report(a, &call.range);
	}
	return -EINVAL;
}

static int take_over(const void *a, struct file *file, unsigned int number)
{
	if (!is_file_of(a, file))
		return 0;
	if (!kernels_ioctl) {
		kernels_ioctl = file->f_op->unlocked_ioctl;
		with_report = *file->f_op;
		with_report.unlocked_ioctl = device_ioctl;
	}
	file->f_op = &with_report;
	return 1;
}

static int log_start(struct vfio_device *vfio, struct rb_root_cached *ranges, u32 count, u64 *page_size)
{
	guard(mutex)(&accels_lock);
	return iterate_fd(current->files, 0, take_over, of(vfio)) ? 0 : -EBADF;
}

static int log_stop(struct vfio_device *vfio)
{
	return 0;
}

const struct vfio_log_ops log_operations = { .log_start = log_start, .log_stop = log_stop };
