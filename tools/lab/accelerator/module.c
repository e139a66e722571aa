// SPDX-License-Identifier: MIT OR GPL-2.0
// The module: it makes and removes devices, and has the files in sysfs through which a test steers them.
#include <linux/mdev.h>
#include <linux/module.h>
#include <linux/pci.h>

#include "accel.h"

LIST_HEAD(accels);
DEFINE_MUTEX(accels_lock);
static uint features = VFIO_MIGRATION_STOP_COPY | VFIO_MIGRATION_P2P | VFIO_MIGRATION_PRE_COPY;
module_param(features, uint, 0644);
MODULE_PARM_DESC(features, "VFIO_MIGRATION flags of devices made from now on: 7 as mlx5, 3 as Xe, 5 as hisi_acc");
static bool logs_dma;
module_param(logs_dma, bool, 0644);
MODULE_PARM_DESC(logs_dma, "Whether devices made from now on keep a log of their DMA");

#define SETTING(name, most)                                                                                  \
	static ssize_t name##_store(struct device *d, struct device_attribute *at, const char *text, size_t n) \
	{                                                                                                    \
		u32 value;                                                                                   \
		if (kstrtou32(text, 0, &value) || value > (most))                                            \
			return -EINVAL;                                                                      \
		WRITE_ONCE(((struct accel *)dev_get_drvdata(d))->set.name, value);                           \
		return n;                                                                                    \
	}                                                                                                    \
	static DEVICE_ATTR_WO(name)

SETTING(model, U32_MAX);
SETTING(initial_blocks, 1 << 20);
SETTING(bulk_blocks, MAX_BLOCKS);
SETTING(final_blocks, 1 << 20);
SETTING(load_ms, 60000);
SETTING(transition_ms, 60000);
SETTING(tick_ms, 60000);
SETTING(regrow_every_ms, U32_MAX);
SETTING(regrow_on_peer_p2p, 1);
SETTING(regrow_on_own_p2p, 1);
SETTING(regrow_after_read_ms, U32_MAX);
SETTING(regrow_on_urgent_query, 1);
SETTING(break_on_stop, 1);
SETTING(reset_on_start, 1);
SETTING(fail_queries, U32_MAX);
SETTING(refuse_stops, U32_MAX);

static ssize_t regrow_store(struct device *d, struct device_attribute *at, const char *text, size_t n)
{
	struct accel *a = dev_get_drvdata(d);

	guard(mutex)(&a->lock);
	if (!runs(a))
		return -EBUSY;
	regrow(a);
	return n;
}
static DEVICE_ATTR_WO(regrow);

// It takes no lock, so that it answers during a load.
static ssize_t status_show(struct device *d, struct device_attribute *at, char *text)
{
	struct accel *a = dev_get_drvdata(d);

	return sysfs_emit(text,
			  "{\"state\": %u, \"generation\": %u, \"loaded\": %u, \"loads\": %u, \"loaded_in_pause\": %u, "
			  "\"load_ended_ms\": %d, \"ticks\": %u, \"digest\": %u, \"seed\": %u}\n",
			  a->state, a->registers.generation, a->loaded_generation, a->loads, a->load_ended_ms > 0,
			  a->load_ended_ms, a->registers.ticks, digest(a), a->registers.seed);
}
static DEVICE_ATTR_RO(status);

static struct attribute *attributes[] = {
	&dev_attr_model.attr, &dev_attr_initial_blocks.attr, &dev_attr_bulk_blocks.attr, &dev_attr_final_blocks.attr,
	&dev_attr_load_ms.attr, &dev_attr_transition_ms.attr, &dev_attr_tick_ms.attr, &dev_attr_regrow_every_ms.attr,
	&dev_attr_regrow_on_peer_p2p.attr, &dev_attr_regrow_on_own_p2p.attr, &dev_attr_fail_queries.attr,
	&dev_attr_refuse_stops.attr, &dev_attr_regrow_after_read_ms.attr, &dev_attr_regrow_on_urgent_query.attr,
	&dev_attr_break_on_stop.attr, &dev_attr_reset_on_start.attr, &dev_attr_regrow.attr, &dev_attr_status.attr, NULL
};
static const struct attribute_group group = { .name = "accel", .attrs = attributes };
static const struct attribute_group *groups[] = { &group, NULL };

static int add(struct device *device, int (*register_with_vfio)(struct vfio_device *vfio))
{
	struct accel *a = vfio_alloc_device(accel, vfio, device, &device_operations);
	int error;

	if (IS_ERR(a))
		return PTR_ERR(a);
	mutex_init(&a->lock);
	INIT_DELAYED_WORK(&a->tick, tick);
	a->set = (struct settings){ .initial_blocks = 8, .bulk_blocks = 64, .final_blocks = 1, .tick_ms = 50 };
	a->vfio.migration_flags = features;
	a->vfio.mig_ops = &migration_operations;
	a->vfio.log_ops = logs_dma ? &log_operations : NULL;
	dev_set_drvdata(device, a);
	error = register_with_vfio(&a->vfio);
	if (error) {
		vfio_put_device(&a->vfio);
		return error;
	}
	guard(mutex)(&accels_lock);
	list_add(&a->node, &accels);
	return 0;
}

static void drop(struct device *device)
{
	struct accel *a = dev_get_drvdata(device);

	vfio_unregister_group_dev(&a->vfio);
	scoped_guard(mutex, &accels_lock)
		list_del(&a->node);
	vfio_put_device(&a->vfio);
}

static int probe(struct mdev_device *mdev)
{
	return add(&mdev->dev, vfio_register_emulated_iommu_dev);
}

static void remove(struct mdev_device *mdev)
{
	drop(&mdev->dev);
}

static int probe_function(struct pci_dev *function, const struct pci_device_id *id)
{
	return add(&function->dev, vfio_register_group_dev);
}

static void remove_function(struct pci_dev *function)
{
	drop(&function->dev);
}

// Any PCI function whose driver_override names it becomes an accelerator. Its hardware is left alone, but its IOMMU
// group is real, so all of a guest's memory is pinned and mapped for it.
static struct pci_driver function_driver = {
	.name = "accel_vfio_pci",
	.probe = probe_function,
	.remove = remove_function,
	.driver_managed_dma = true,
	.dev_groups = groups,
};

static struct mdev_driver driver = {
	.device_api = VFIO_DEVICE_API_PCI_STRING,
	.max_instances = 128,
	.probe = probe,
	.remove = remove,
	.driver = { .name = "accel", .owner = THIS_MODULE, .dev_groups = groups },
};
static struct mdev_type type = { .sysfs_name = "test", .pretty_name = "Test accelerator" };
static struct mdev_type *types[] = { &type };
static struct mdev_parent parent;
// The type's name begins with that of the parent's driver.
static struct device_driver card_driver = { .name = "accel" };
static struct device *card;

// It lives only in a test host that is thrown away, so it cannot be unloaded.
static int __init start(void)
{
	card = root_device_register("accel");
	if (IS_ERR(card))
		return PTR_ERR(card);
	card->driver = &card_driver;
	return pci_register_driver(&function_driver) ?: mdev_register_driver(&driver) ?:
	       mdev_register_parent(&parent, card, &driver, types, 1);
}
module_init(start);

MODULE_DESCRIPTION("A test accelerator whose initial migration state regrows");
MODULE_LICENSE("Dual MIT/GPL");
