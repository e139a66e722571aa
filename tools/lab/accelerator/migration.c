// SPDX-License-Identifier: MIT OR GPL-2.0
// The stream of a device's state, and the migration states that open and close it.
#include <linux/anon_inodes.h>
#include <linux/delay.h>
#include <linux/file.h>
#include <linux/module.h>
#include <linux/sched/rt.h>

#include "accel.h"

static u64 key_of(const struct header *h)
{
	return mix(mix(mix(h->registers.seed) + h->kind + ((u64)h->index << 8)) + h->version);
}

static size_t size_of(u32 kind)
{
	return kind == INITIAL || kind == BULK || kind == FINAL ? sizeof(struct record) : sizeof(struct header);
}

static u32 shape(const struct accel *a)
{
	return mix(mix(mix(mix(a->set.model) + a->set.initial_blocks) + a->set.bulk_blocks) + a->set.final_blocks);
}

static bool in_precopy(const struct accel *a)
{
	return a->state == VFIO_DEVICE_STATE_PRE_COPY || a->state == VFIO_DEVICE_STATE_PRE_COPY_P2P;
}

// ---- Saving

static void put_record(struct accel *a, enum kind kind, u32 index, u32 version)
{
	u64 word;

	a->record.header = (struct header){ kind, index, version, jiffies, a->registers };
	a->at = 0;
	a->length = size_of(kind);
	word = key_of(&a->record.header);
	for (size_t i = 0; i < (a->length - sizeof(struct header)) / 8; i++)
		a->record.body[i] = word = word * 6364136223846793005ull + 1;
}

// True if there was a regrowth. It supersedes what is left of the last batch.
static bool take_regrowth(struct accel *a)
{
	if (a->stream_generation == a->registers.generation)
		return false;
	a->stream_generation = a->registers.generation;
	a->initial_done = 0;
	return true;
}

static u64 initial_left(const struct accel *a)
{
	if (a->initial_done > a->set.initial_blocks)
		return 0;
	return (u64)(a->set.initial_blocks - a->initial_done) * sizeof(struct record) + sizeof(struct header);
}

static u64 bulk_left(const struct accel *a)
{
	return (u64)bitmap_weight(a->dirty, a->set.bulk_blocks) * sizeof(struct record);
}

static bool next_record(struct accel *a)
{
	const bool last = a->state == VFIO_DEVICE_STATE_STOP_COPY;
	const u32 block = find_first_bit(a->dirty, a->set.bulk_blocks);

	if (initial_left(a)) {
		put_record(a, a->initial_done < a->set.initial_blocks ? INITIAL : INITIAL_END, a->initial_done,
			   a->stream_generation);
		a->initial_done++;
		a->read_at = jiffies;
	} else if (block < a->set.bulk_blocks && (last || a->readable_bulk)) {
		a->readable_bulk -= !!a->readable_bulk;
		__clear_bit(block, a->dirty);
		put_record(a, BULK, block, a->versions[block]);
	} else if (last && a->final_done < a->set.final_blocks) {
		put_record(a, FINAL, a->final_done++, a->registers.sum);
	} else if (last && !a->sealed) {
		a->sealed = true;
		put_record(a, SEAL, a->stopped_at, digest(a));
	} else {
		return false;
	}
	return true;
}

static ssize_t stream_read(struct file *file, char __user *to, size_t room, loff_t *unused)
{
	struct accel *a = file->private_data;
	size_t done = 0;

	guard(mutex)(&a->lock);
	if (a->file != file)
		return -ENODEV;
	while (done < room && (a->at < a->length || next_record(a))) {
		const size_t part = min(room - done, a->length - a->at);

		if (copy_to_user(to + done, (u8 *)&a->record + a->at, part))
			return -EFAULT;
		a->at += part;
		done += part;
	}
	return done || !in_precopy(a) ? done : -ENOMSG;
}

static long stream_ioctl(struct file *file, unsigned int command, unsigned long argument)
{
	struct accel *a = file->private_data;
	struct vfio_precopy_info info;
	const int error = vfio_check_precopy_ioctl(&a->vfio, command, argument, &info);
	bool reinit = false;
	u64 left;

	if (error)
		return error;
	guard(mutex)(&a->lock);
	if (a->file != file || !in_precopy(a))
		return -EINVAL;
	if (a->set.fail_queries) {
		a->set.fail_queries--;
		return -EIO;
	}
	if (a->state == VFIO_DEVICE_STATE_PRE_COPY) {
		if (rt_task(current) && xchg(&a->set.regrow_on_urgent_query, 0))
			regrow(a);
		if (take_regrowth(a)) {
			a->superseded = true;
			reinit = a->vfio.precopy_info_v2;
		}
		a->readable_bulk = bitmap_weight(a->dirty, a->set.bulk_blocks);
	}
	left = a->length - a->at + initial_left(a);
	info.initial_bytes = initial_left(a) && (a->vfio.precopy_info_v2 || !a->superseded) ? left : 0;
	info.dirty_bytes = reinit ? 0 : left - info.initial_bytes + bulk_left(a);
	if (reinit)
		info.flags |= VFIO_PRECOPY_INFO_REINIT;
	return copy_to_user((void __user *)argument, &info, sizeof(info)) ? -EFAULT : 0;
}

static int stop_copy_size(struct vfio_device *vfio, unsigned long *size)
{
	struct accel *a = of(vfio);
	u64 blocks;

	guard(mutex)(&a->lock);
	blocks = a->set.final_blocks - (a->file ? a->final_done : 0);
	if (!a->file || a->stream_generation != a->registers.generation)
		blocks += a->set.initial_blocks;
	*size = blocks * sizeof(struct record) + sizeof(struct header);
	*size += a->file ? initial_left(a) + bulk_left(a) : (u64)a->set.bulk_blocks * sizeof(struct record);
	return 0;
}

// ---- Loading

static bool load_record(struct accel *a)
{
	const struct header *h = &a->record.header;
	u64 word = key_of(h);

	for (size_t i = 0; i < (size_of(h->kind) - sizeof(*h)) / 8; i++) {
		if (a->record.body[i] != (word = word * 6364136223846793005ull + 1))
			return false;
	}
	if (a->sealed || a->greeted == (h->kind == HELLO))
		return false;
	if (h->kind == HELLO || (s32)(jiffies - h->made_at - a->clock_lead) < 0)
		a->clock_lead = jiffies - h->made_at;
	switch (h->kind) {
	case HELLO:
		a->greeted = true;
		return h->version == shape(a);
	case INITIAL:
	case INITIAL_END:
		if (h->index == 0) {
			a->stream_generation = h->version;
			a->initial_done = 0;
		}
		if (h->version != a->stream_generation || h->index != a->initial_done++)
			return false;
		if (h->kind == INITIAL)
			return true;
		// As a real device allocates here, the write takes this long.
		msleep(a->set.load_ms);
		a->loaded_generation = h->version;
		a->loads++;
		a->loaded_at = jiffies;
		return h->index == a->set.initial_blocks;
	case BULK:
		if (h->index < a->set.bulk_blocks)
			a->versions[h->index] = h->version;
		return h->index < a->set.bulk_blocks;
	case FINAL:
		return h->index == a->final_done++;
	case SEAL:
		// Its index is when the source's device stopped.
		a->load_ended_ms = (s32)(a->loaded_at - a->clock_lead - h->index) * (s32)jiffies_to_msecs(1);
		a->registers = h->registers;
		a->sealed = h->version == digest(a) && a->final_done == a->set.final_blocks &&
			    a->loaded_generation == h->registers.generation;
		return a->sealed;
	}
	return false;
}

static ssize_t stream_write(struct file *file, const char __user *from, size_t length, loff_t *unused)
{
	struct accel *a = file->private_data;

	guard(mutex)(&a->lock);
	if (a->file != file)
		return -ENODEV;
	for (size_t done = 0; done < length;) {
		const size_t want = a->at < sizeof(struct header) ? sizeof(struct header) : size_of(a->record.header.kind);
		const size_t part = min(length - done, want - a->at);

		if (copy_from_user((u8 *)&a->record + a->at, from + done, part))
			return -EFAULT;
		done += part;
		a->at += part;
		if (a->at < sizeof(struct header) || a->at < size_of(a->record.header.kind))
			continue;
		a->at = 0;
		if (!load_record(a))
			return -EINVAL;
	}
	return length;
}

// ---- The migration states

static int stream_release(struct inode *inode, struct file *file)
{
	vfio_put_device(&((struct accel *)file->private_data)->vfio);
	return 0;
}

static const struct file_operations stream_operations = {
	.owner = THIS_MODULE,
	.read = stream_read,
	.write = stream_write,
	.unlocked_ioctl = stream_ioctl,
	.release = stream_release,
};

void close_stream(struct accel *a)
{
	if (a->file)
		fput(a->file);
	a->file = NULL;
}

static struct file *open_stream(struct accel *a, bool saving)
{
	struct file *file = anon_inode_getfile("accel-stream", &stream_operations, a, saving ? O_RDONLY : O_WRONLY);

	if (IS_ERR(file))
		return file;
	get_device(&a->vfio.device);
	stream_open(file->f_inode, file);
	a->file = get_file(file);
	a->at = a->length = a->initial_done = a->final_done = a->readable_bulk = a->loads = 0;
	a->greeted = a->superseded = a->sealed = false;
	a->stream_generation = saving ? a->registers.generation : 0;
	a->loaded_generation = 0;
	bitmap_fill(a->dirty, MAX_BLOCKS);
	if (saving)
		put_record(a, HELLO, 0, shape(a));
	return file;
}

static bool has_stream(enum vfio_device_mig_state state)
{
	return state != VFIO_DEVICE_STATE_STOP && state != VFIO_DEVICE_STATE_RUNNING &&
	       state != VFIO_DEVICE_STATE_RUNNING_P2P;
}

static struct file *step(struct accel *a, enum vfio_device_mig_state next)
{
	if (a->set.transition_ms)
		fsleep(a->set.transition_ms * 1000);
	if (a->state == VFIO_DEVICE_STATE_RESUMING && !a->sealed)
		return ERR_PTR(-EINVAL);
	if (next == VFIO_DEVICE_STATE_PRE_COPY_P2P && a->set.refuse_stops) {
		a->set.refuse_stops--;
		return ERR_PTR(-EBUSY);
	}
	if (next == VFIO_DEVICE_STATE_PRE_COPY_P2P && xchg(&a->set.break_on_stop, 0)) {
		a->state = VFIO_DEVICE_STATE_ERROR;
		return ERR_PTR(-EIO);
	}
	if (a->state == VFIO_DEVICE_STATE_STOP && next == VFIO_DEVICE_STATE_RUNNING_P2P &&
	    xchg(&a->set.reset_on_start, 0)) {
		reset(a);
		return ERR_PTR(-EIO);
	}
	if (runs(a))
		a->stopped_at = jiffies;
	if (next == VFIO_DEVICE_STATE_PRE_COPY_P2P && xchg(&a->set.regrow_on_own_p2p, 0))
		regrow(a);
	if (next == VFIO_DEVICE_STATE_STOP_COPY && a->file)
		take_regrowth(a);
	if (!has_stream(next))
		close_stream(a);
	return has_stream(next) && !a->file ? open_stream(a, next != VFIO_DEVICE_STATE_RESUMING) : NULL;
}

static void tell_peers_of_p2p(struct accel *self)
{
	struct accel *a;

	guard(mutex)(&accels_lock);
	list_for_each_entry(a, &accels, node) {
		// A device holds its lock throughout a slow change of state, and others must not queue behind that.
		if (a == self || !READ_ONCE(a->set.regrow_on_peer_p2p))
			continue;
		guard(mutex)(&a->lock);
		if (a->state == VFIO_DEVICE_STATE_PRE_COPY && xchg(&a->set.regrow_on_peer_p2p, 0))
			regrow(a);
	}
}

static struct file *set_state(struct vfio_device *vfio, enum vfio_device_mig_state goal)
{
	struct accel *a = of(vfio);
	struct file *file = NULL;

	if (goal == VFIO_DEVICE_STATE_PRE_COPY_P2P)
		tell_peers_of_p2p(a);
	guard(mutex)(&a->lock);
	while (a->state != goal && !IS_ERR(file)) {
		enum vfio_device_mig_state next;
		const int error = vfio_mig_get_next_state(vfio, a->state, goal, &next);
		struct file *opened = error ? ERR_PTR(error) : step(a, next);

		if (!IS_ERR(opened))
			a->state = next;
		file = opened ?: file;
	}
	return file;
}

static int get_state(struct vfio_device *vfio, enum vfio_device_mig_state *state)
{
	*state = of(vfio)->state;
	return 0;
}

const struct vfio_migration_ops migration_operations = {
	.migration_set_state = set_state,
	.migration_get_state = get_state,
	.migration_get_data_size = stop_copy_size,
};
