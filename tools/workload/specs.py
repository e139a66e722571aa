"""Turns a planned VM into the spec and the policy that the API takes."""

import hashlib

from .messages import spec_pb
from .plan import MIB
from .schema import VmGroup


def vm_spec(vm, seed):
    group = vm.group
    return spec_pb.VmSpec(
        memory_bytes=vm.memory_bytes,
        devices=[_device_group(vm, devices) for devices in group.devices if devices.count],
        behaviour=spec_pb.GuestBehaviour(
            seed=int.from_bytes(hashlib.blake2b(f"{seed} {vm.name}".encode(), digest_size=8).digest()),
            zero_fraction=group.zero_fraction,
            text_fraction=group.text_fraction,
            dirty_bytes_per_s=vm.scaled(group.dirty_mib_s),
            hot_fraction=group.hot_fraction,
            page_skew=group.page_skew,
            period_ms=group.period_s * 1000,
            busy_share=group.busy_share if group.period_s else 0,
            packed=group.packed,
        ),
    )


def policy_of(group: VmGroup) -> dict[str, str | int] | None:
    policy: dict[str, str | int] = {"group": group.group} if group.spread else {}
    if group.when_stuck != "wait":
        policy["when_stuck"] = group.when_stuck.upper()
    if group.when_stuck == "pause":
        policy["longest_pause_ms"] = round(group.longest_pause_s * 1000)
    return policy or None


def _device_group(vm, devices):
    return spec_pb.DeviceGroup(
        count=devices.count,
        model=devices.model,
        initial_bytes=vm.scaled(devices.initial_mib),
        state_bytes=vm.scaled(devices.state_mib),
        final_bytes=round(devices.final_kib * 1024),
        can_regrow=bool(devices.regrow),
        stop_ms=devices.stop_ms,
        resume_ms=devices.resume_ms,
        behaviour=spec_pb.DeviceBehaviour(
            bulk_load_bytes_per_s=devices.bulk_load_mib_s * MIB,
            load_ms=devices.load_ms,
            load_bytes_per_s=devices.load_mib_s * MIB,
            dirty_bytes_per_s=vm.scaled(devices.dirty_mib_s),
            regrow=[_regrowth(vm, rule) for rule in devices.regrow],
            shrink=[_shrink(vm, rule) for rule in devices.shrink],
        ),
    )


def _regrowth(vm, rule):
    return spec_pb.Regrowth(
        bytes=vm.scaled(rule.mib),
        on=rule.on.upper(),
        chance=rule.chance,
        times=rule.times,
        first_ms=rule.first_ms,
        every_ms=rule.every_ms,
        stagger_ms=rule.stagger_ms,
        jitter_ms=rule.jitter_ms,
        device_driven=rule.driven_by == "device",
    )


def _shrink(vm, rule):
    return spec_pb.Shrink(
        bytes=vm.scaled(rule.mib),
        initial=rule.part == "initial",
        first_ms=rule.first_ms,
        every_ms=rule.every_ms,
        times=rule.times,
    )
