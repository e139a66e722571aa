# Prior art

Read from the projects' sources as of August 2026, and from their mailing lists and manuals.
"Inferred" marks a reading of code that was not run.

## Device state

From Linux's `include/uapi/linux/vfio.h`, and QEMU's `docs/devel/migration/vfio.rst`.

- A precopy query returns `initial_bytes` and `dirty_bytes`, both estimates. Stop-copy size is a third.
- Initial state can be small yet slow to load, because it makes the destination allocate. Bytes over
  bandwidth misses that cost. One mlx5 device with 300 MB paused 1,900 ms without an acknowledgment
  and 420 ms with one.
- `VFIO_PRECOPY_INFO_REINIT` says that there is new initial state. It is a flag, with no generation.
- Devices cannot stop at one instant and may write to each other, so all quiesce before any stops.
- Postcopy is ruled out: a device cannot fault on a missing page.
- Devices misreport. One vGPU briefly claimed 16 EiB remaining.

## Switchover acknowledgment

From QEMU's `migration/savevm.c`, `migration/migration.c` and `hw/vfio/migration.c`.

| | QEMU 8.1, the legacy form | QEMU 11.1 | Baton |
| --- | --- | --- | --- |
| Who counts | Destination | Source | Source |
| An answer names | Nothing; one a migration | Nothing; it lowers a counter | Attempt, device, request |
| Regrowth | Ignored | A new request | A new request |
| Regrowth between decision and stop | Not seen | The migration fails (8757d5155f) | Resume, carry on |
| Choice of version | Set on both ends | Machine type | Negotiated |
| Regrowth with a legacy peer | | Ignored | Covered, retried or refused |
| Which device is late | Not shown | Not shown | Shown |
| Pause limit | A prediction | A prediction | Enforced |

In the legacy form, each device writes one marker behind its initial state; the destination counts them
down and sends one empty message, at once if there are no devices. With four mlx5 devices, reusable
acknowledgments cut the pause from 2,352 to 1,335 ms (de0a1aed07, cover letter). Busy memory has starved
initial state in practice, so that no acknowledgment ever came (4e1871c450).

## Others' stall detectors

- QEMU 11.1 reports a system-wide `remaining` (468e507485) and leaves the verdict to its manager.
- Nova compared each sample with the lowest so far, aborted healthy migrations, and removed the
  detector (bug 1644248).
- KubeVirt's older detector resets on any fall, so a sawtooth looks like progress (inferred). Its new
  one wants 4% better than the best sample at least 40 s old (`stall-detector.go`).
- QEMU's auto-converge throttles 20%, then 10 points more each time, and looks at memory only. Its
  bandwidth estimate can read far too low on a shared link, which blocks convergence (8b2395970a).
- QEMU gained a `failing` state after a manager changed settings during cleanup and crashed it
  (93c8a97f99).

## Others' handovers

- libvirt takes a lost final reply for failure and resumes the source, so two copies can run unless a
  lock manager is set up. KubeVirt has open reports of a VM running twice (15373, 15711, 16622).
- Propolis sends a one-way grant; if that is lost, neither host runs the VM (inferred).
- sanlock and Proxmox take over on a timeout only with a hardware watchdog, after about two minutes.

## Others' fleets

- Google, 2018: over a million migrations a month; pause 50 ms median, 300 ms p99; no accelerators.
- vSphere 7 stuns a vGPU VM for about 1.2 s per GB on 10 GbE. Hyper-V aims at 750 ms. Nova's vGPU
  guide sets the limit to 500 s.
- Defaults for migrations at once: KubeVirt 5 a cluster, Nova 1 a host, vSphere 8 a host.
- Operators complain of: VMs running twice; leftovers that break the retry (KubeVirt 5373, 18087);
  drains that hang without saying why (8455) or cannot be cancelled (5177); no estimate of time left,
  or a percentage that runs backwards (10722); no reason for a failure. KubeVirt has no pause metric.
