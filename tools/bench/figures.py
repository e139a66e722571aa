"""What the figures of summary.json are called in tables and plots."""

TITLES = {
    "drain_s": "Time, s",
    "destination_start_s": "of which start-up, s",
    "drain_over_floor": "Drain over floor",
    "hosts_emptied": "Share of hosts emptied",
    "long_pause_ms.max": "Longest long pause, ms",
    "rollout_s": "Time, s",
    "rollout_over_floor": "Rollout over floor",
    "moves_per_vm": "Moves a VM",
    "pause_ms.p50": "Pause p50, ms",
    "pause_ms.p99": "Pause p99, ms",
    "pause_ms.max": "Longest pause, ms",
    "pause_without_fault_ms.p99": "Pause p99 with no fault, ms",
    "pause_without_fault_ms.max": "Longest pause with no fault, ms",
    "blackout_ms.p50": "Blackout p50, ms",
    "blackout_ms.p99": "Blackout p99, ms",
    "guest_lost_ms.max": "Most that a guest lost, ms",
    "migration_s.p99": "Migration p99, s",
    "migration_s.max": "Longest migration, s",
    "outage_after_heal_s.p99": "Outage after healing p99, s",
    "faults": "Faults",
    "restart_s.max": "Slowest restart, s",
    "powered_off": "Hosts powered off",
    "tenants_kept": "Tenants kept",
    "attempts_lost": "Attempts lost",
    "api_ms.p99": "API p99, ms",
    "api_ms.max": "Slowest strict read, ms",
    "recent_api_ms.p99": "Recent reads' p99, ms",
    "recent_api_ms.max": "Slowest recent read, ms",
    "restart_after_fence_s.max": "Slowest restart after its fence, s",
    "sound_hosts_called_unreachable": "Sound hosts called unreachable",
    "peak_at_once": "At once",
    "sent_over_state": "Sent over state",
    "cpu_s_per_gib": "CPU, s a GiB",
    "destination_start_cpu_s_per_gib": "of which start-up",
    "peak_rss_mib.agent": "Agent, MiB",
    "peak_rss_mib.controller": "Controller, MiB",
}

AGAINST_QEMU = ("drain_s", "pause_ms.max", "cpu_s_per_gib")
COSTS = ("drain_over_floor", "pause_ms.p99", "cpu_s_per_gib", "peak_rss_mib.agent")


def show(value):
    """Ratios to the floor differ in their third decimal."""
    if 1 < value < 2:
        return f"{value:.4g}"
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"
