// SPDX-License-Identifier: MIT OR GPL-2.0
// A PCI accelerator for tests. It speaks the VFIO migration states, and its initial state regrows.
//
// Its state is a seed, a generation of initial state, a version for each bulk block, and a few registers. Each byte of
// the stream follows from those, and the destination checks every one. So state of any size needs little memory.
//
// It copies three habits of mlx5: only a query makes new data readable; a query reports a regrowth once, to whoever
// asks first; and without PRECOPY_INFOv2 a regrowth passes for dirty bytes.
#pragma once

#include <linux/vfio.h>

#include "registers.h"

#define BLOCK (64 * 1024)
#define MAX_BLOCKS 16384

enum kind { HELLO, INITIAL, INITIAL_END, BULK, FINAL, SEAL };

struct registers {
	u32 seed, generation, sum, ticks, ring;
};

// HELLO, INITIAL_END and SEAL have no body. The others have one block.
struct header {
	// `made_at` is in the source's jiffies.
	u32 kind, index, version, made_at;
	struct registers registers;
};

struct record {
	struct header header;
	u64 body[BLOCK / 8];
};

// Each is a file in the device's folder "accel". Sizes are in blocks of 64 KiB.
struct settings {
	u32 model, initial_blocks, bulk_blocks, final_blocks;
	u32 load_ms, transition_ms, tick_ms, regrow_every_ms;
	// These fire once: as another device enters PRE_COPY_P2P, or as this one does; that long after its initial state has
	// all been read; and at a query with real-time priority, which Baton's first in a pause is.
	u32 regrow_on_peer_p2p, regrow_on_own_p2p, regrow_after_read_ms, regrow_on_urgent_query;
	// How many of the next queries fail, and of the next requests to enter PRE_COPY_P2P.
	u32 fail_queries, refuse_stops;
	// It fires once: the device goes to ERROR in place of PRE_COPY_P2P.
	u32 break_on_stop;
	// It fires once: a reset makes it fail to leave STOP. As with mlx5, it is then RUNNING, with none of its state.
	u32 reset_on_start;
};

struct accel {
	struct vfio_device vfio;
	struct list_head node;
	struct mutex lock;
	struct delayed_work tick;
	struct settings set;
	enum vfio_device_mig_state state;
	u8 config[256];
	struct registers registers;
	u32 versions[MAX_BLOCKS];
	DECLARE_BITMAP(dirty, MAX_BLOCKS);
	unsigned long regrew_at;
	// The open stream, and how far it has come.
	struct file *file;
	struct record record;
	size_t at, length;
	u32 stream_generation, initial_done, final_done, readable_bulk;
	bool greeted, superseded, sealed;
	// A destination's last complete batch of initial state, and how many it has loaded.
	u32 loaded_generation, loads;
	// When its initial state was last read to the end, when it stopped running, and when it last finished a load.
	unsigned long read_at, stopped_at, loaded_at;
	// On a destination: how far its clock is ahead of the source's, plus the quickest journey of any record.
	u32 clock_lead;
	// And how long after the source's device had stopped running that load ended. It is too low by that journey.
	s32 load_ended_ms;
	// The pages of the ring that it has written since its log was last read.
	unsigned long written;
};

// Every device. Its lock is taken before a device's own.
extern struct list_head accels;
extern struct mutex accels_lock;
extern const struct vfio_device_ops device_operations;
extern const struct vfio_migration_ops migration_operations;
extern const struct vfio_log_ops log_operations;

void tick(struct work_struct *work);
void reset(struct accel *a);
void close_stream(struct accel *a);

static inline struct accel *of(struct vfio_device *vfio)
{
	return container_of(vfio, struct accel, vfio);
}

static inline u64 mix(u64 x)
{
	x = (x ^ x >> 31) * 0x9e3779b97f4a7c15ull;
	return x ^ x >> 29;
}

static inline u32 digest(const struct accel *a)
{
	const struct registers *r = &a->registers;
	u64 all = mix(mix(mix(mix(mix(r->seed) + r->generation) + r->sum) + r->ticks) + r->ring);

	for (u32 i = 0; i < a->set.bulk_blocks; i++)
		all = mix(all + a->versions[i]);
	return all;
}

static inline bool runs(const struct accel *a)
{
	return a->state == VFIO_DEVICE_STATE_RUNNING || a->state == VFIO_DEVICE_STATE_PRE_COPY;
}

static inline void regrow(struct accel *a)
{
	a->registers.generation++;
	a->regrew_at = jiffies;
}
