"""Reads a workload file, applies the command line's overrides, and checks that its keys agree with each other."""

import re
import tomllib

from . import CannotRun, schema
from .schema import Invalid


def load(path, seed=None, overrides=()):
    try:
        with open(path, "rb") as file:
            document = tomllib.load(file)
    except (OSError, ValueError) as error:
        raise CannotRun(f"cannot read the workload {path}: {error}") from error
    for override in overrides:
        apply_override(document, override)
    if seed is not None:
        document["seed"] = seed
    return from_document(document)


def from_document(document):
    workload = schema.parse(schema.Workload, document)
    if not workload.hosts:
        raise Invalid("hosts", "needs at least one group")
    if 0 < workload.fence_after_s < 1:
        raise Invalid("fence_after_s", "must be 0, or at least 1")
    hosts = _by_name(workload.hosts, "hosts")
    vms = _by_name(workload.vms, "vms")
    _check_vms(workload.vms, hosts)
    for i, action in enumerate(workload.actions):
        for verb, groups in (
            ("drain", hosts),
            ("undrain", hosts),
            ("rollout", hosts),
            ("migrate", vms),
            ("restore", hosts),
        ):
            if hasattr(action, verb):
                _check_group(getattr(action, verb), groups, f"actions.{i}.{verb}")
        if isinstance(action, schema.Restore):
            _check_restore(workload, i)
        if workload.cells > 1 and (isinstance(action, schema.Restore) or getattr(action, "waves", False)):
            raise Invalid(f"actions.{i}", "a restore, and a rollout in waves, need cells = 1")
    _check_faults(workload, hosts)
    return workload


def apply_override(document, override):
    """KEY=VALUE. The key is dotted; a list's item is picked by its index or its `group`."""
    path, equals, text = override.partition("=")
    if not equals:
        raise Invalid(override, "--set takes KEY=VALUE, such as vms.0.count=20")
    try:
        value = tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        value = text
    *parents, last = re.sub(r"\[([^]]*)\]", r".\1", path.strip()).split(".")
    place = document
    for step in parents:
        index = _index(place, step, path)
        place = place.setdefault(index, {}) if isinstance(place, dict) else place[index]
    place[_index(place, last, path)] = value


def _index(place, step, path):
    if isinstance(place, dict):
        return step
    if isinstance(place, list):
        for i, item in enumerate(place):
            if step == str(i) or (isinstance(item, dict) and item.get("group") == step):
                return i
    raise Invalid(path, f"--set finds no {step!r} there")


def _by_name(groups, path):
    named = {}
    for i, group in enumerate(groups):
        if named.setdefault(group.group, group) is not group:
            raise Invalid(f"{path}.{i}.group", f"{group.group!r} is used twice")
    return named


def _check_group(name, groups, path):
    if name not in groups:
        raise Invalid(path, f"{name!r} is not one of: {', '.join(groups)}")


def _check_vms(groups, hosts):
    free = {name: group.count * group.vm_slots for name, group in hosts.items()}
    for i, group in enumerate(groups):
        _check_group(group.on, hosts, f"vms.{i}.on")
        free[group.on] -= group.count
        if free[group.on] < 0:
            raise Invalid(f"vms.{i}.count", f"the hosts {group.on!r} are {-free[group.on]} vm_slots short")
        if group.backend == "qemu" and (hosts[group.on].hollow or group.packed):
            raise Invalid(f"vms.{i}.backend", "a real guest can be neither packed nor on hollow hosts")
        if group.backend == "qemu" and group.memory_mib / group.size_spread < 128:
            raise Invalid(f"vms.{i}.memory_mib", "every real guest needs at least 128")
        for j, devices in enumerate(group.devices):
            _check_devices(devices, hosts[group.on], f"vms.{i}.devices.{j}")


def _check_devices(devices, hosts, path):
    if devices.count and devices.model not in hosts.device_models:
        raise Invalid(f"{path}.model", f"{devices.model!r} is not in the device_models of {hosts.group!r}")
    timers = {f"regrow.{k}": rule for k, rule in enumerate(devices.regrow) if rule.on == "timer"}
    timers |= {f"shrink.{k}": rule for k, rule in enumerate(devices.shrink)}
    for name, rule in timers.items():
        if rule.every_ms == 0 and rule.times != 1:
            raise Invalid(f"{path}.{name}.every_ms", "must be above 0, unless times is 1")


def _check_restore(workload, number):
    """The checker would hold the service to a drain or a fence that the restore has undone."""
    path, at_s = f"actions.{number}.restore", workload.actions[number].at_s
    if not all(group.hollow for group in workload.hosts) or not any(group.count for group in workload.vms):
        raise Invalid(path, "needs a file with at least one VM, and only hollow hosts")
    staying = {group.group for group in workload.hosts} - {workload.actions[number].restore}
    if any(fault.kind != "kill" or fault.target not in staying for fault in workload.faults):
        raise Invalid(path, "allows no faults but a kill whose target is another group of hosts")
    for i, other in enumerate(workload.actions):
        if (other.at_s, i) < (at_s, number) and isinstance(other, schema.Drain | schema.Rollout | schema.Restore):
            raise Invalid(path, f"may not follow a drain, a rollout or another restore, such as actions.{i}")


def _check_faults(workload, hosts):
    targets = [*schema.HOST_TARGETS, *schema.CONTROL_TARGETS, *hosts]
    destroyed = 0
    for i, fault in enumerate(workload.faults):
        path = f"faults.{i}.target"
        _check_group(fault.target, targets, path)
        if fault.racks:
            _check_racks(fault, hosts.get(fault.target), f"faults.{i}.racks")
        if (fault.kind, fault.target) == ("destroy", "store"):
            # Without `times`, only the run can tell whether it repeats at all.
            destroyed += fault.times if fault.every_s and fault.times else 1
        if fault.target in schema.CONTROL_TARGETS and (problem := _control_problem(workload, fault, destroyed)):
            raise Invalid(path, f"the kind {fault.kind!r} {problem}")
        if fault.kind == "hang_device" and not any(_has_device_processes(group, hosts) for group in workload.vms):
            raise Invalid(f"faults.{i}.kind", "hang_device needs a VM with devices that is neither packed nor hollow")
        if fault.kind in schema.GUEST_KILLS and not any(group.backend == "qemu" for group in workload.vms):
            raise Invalid(f"faults.{i}.kind", f'{fault.kind} needs a VM whose backend is "qemu"')


def _check_racks(fault, group, path):
    if not group:
        raise Invalid(path, f"needs a group of hosts as the target, not {fault.target!r}")
    if fault.kind in (*schema.PAIR_FAULTS, *schema.PROCESS_FAULTS):
        raise Invalid(path, f"the kind {fault.kind!r} strikes one migration, not whole hosts")
    if fault.racks > (racks := min(group.racks, group.count)):
        raise Invalid(path, f"must be at most the {racks} racks of {group.group!r}")


def _has_device_processes(group, hosts):
    return any(devices.count for devices in group.devices) and not (group.packed or hosts[group.on].hollow)


def _control_problem(workload, fault, destroyed):
    """Why no service could pass with this fault of its controllers or its store, if that is so."""
    members = workload.store_members
    disks_lost = {"store": destroyed if fault.kind == "destroy" else 1, "store_all": members}.get(fault.target, 0)
    if fault.kind in ("corrupt", *schema.PROCESS_FAULTS):
        return "strikes a migration, so it needs a host"
    if fault.kind in schema.DISK_LOSSES and 2 * disks_lost > members:
        return f"would lose the disks of a majority of the {members} store_members"
    return None
