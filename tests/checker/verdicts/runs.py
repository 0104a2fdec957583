"""The runs of a whole check. Each has a lab of its own, and leaves its record in a file."""

import gzip
import json
import os
import shutil
import tempfile
from pathlib import Path

from harness import Lab, execute

from .aimed import AimedAtDomains, AimedAtGuests
from .definitions import Definitions
from .fleets import Fleets
from .intruders import Intruders
from .local_disks import LocalDisks
from .operators import Operators
from .rolls import Rolls
from .sites import Sites
from .stagings import Stagings
from .upsets import UpsetDomains, UpsetGuests

UPSETS = "orderly_stops reset_connections parts_of_control_hosts bad_links"

# Each takes three to ten minutes.
RUNS = {
    "hosts": (
        AimedAtGuests,
        "steered storm_of_hosts create_on_a_dead_host slow_drain_and_power_loss guests_die blackout",
    ),
    "outages": (AimedAtGuests, "no_majority_in_a_drain lasting_outage write_off_a_host " * 2),
    "control": (AimedAtGuests, "storm_of_control members_down store_disks severed_links"),
    "disks": (AimedAtGuests, "old_disks every_replica_lost full_and_slow_disks hung_destination"),
    "requests": (
        AimedAtGuests,
        "late_request overlapping uncordon_and_drain_again prune_while_a_host_is_off long_history",
    ),
    "domains": (
        AimedAtDomains,
        "owners_alone drain_calmly drain_and_steer drain_with_dead_daemons drain_with_power_loss"
        " restart_libvirt_in_a_move drain_with_everything drain_with_everything",
    ),
    "aimed-domains": (
        AimedAtDomains,
        "start_behind_a_silent_daemon label_after_a_migration migrate_and_lose_power"
        " edit_and_lose_power plug_disks_in_a_move plug_a_disk_between_moves blackout"
        " migrate_in_a_cut_off_rack",
    ),
    "intruders": (
        Intruders,
        "strangers stolen_disks revoke_and_rotate hostile_guests limit_the_cpu unreadable_record"
        " poor_leaders wrong_stores write_behind_the_pause",
    ),
    "operators": (
        Operators,
        "commands_that_wait empty_ids deadlines obstacles one_host_is_too_few no_room"
        " caps_of_racks watch_the_page space_is_freed",
    ),
    "fleets": (
        Fleets,
        "owners_alone drain_calmly lasting_outages drain_with_dead_daemons outages_in_drains"
        " drain_and_steer lasting_outages",
    ),
    "upsets": (UpsetGuests, UPSETS + " cuts_in_pauses"),
    "upset-domains": (UpsetDomains, UPSETS),
    "sites": (Sites, "hooks doctor_and_trials domains_that_must_stay"),
    "known-domains": (
        Sites,
        "suspend_in_the_pause replace_a_disk_in_the_pause edit_behind_a_dead_daemon"
        " resume_the_held_copy reboot_without_gangway lose_the_winner",
    ),
    "rolls": (
        Rolls,
        "roll_with_reboots roll_that_stops cancelled_roll roll_in_a_storm missed_deadline"
        " moves_and_returns",
    ),
    "stagings": (
        Stagings,
        "staged_calmly staged_with_restarts staged_and_damaged staged_in_vain staged_beside_owners",
    ),
    "definitions": (Definitions, "definitions_beside_owners definitions_in_a_storm"),
    "local-disks": (
        LocalDisks,
        "drain_calmly drain_and_steer drain_after_a_staging drain_with_power_loss"
        " faults_at_handovers drain_with_everything last_lap",
    ),
}


def record(name, seed, file, themes=None):
    """Keeps the daemons' logs beside the record, for whoever looks into an objection."""
    kind, usual = RUNS[name]
    scratch = os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
    lab, player = Lab(Path(tempfile.mkdtemp(prefix="promises-", dir=scratch))), None
    try:
        scenario = lab.write(kind.document(lab.folder, seed))
        execute("gangway-lab", "up", scenario, "--dir", lab.layout.root, "--witness")
        player = kind(lab, seed)
        player.play(themes or usual.split())
    finally:
        lab.down()
        if player and "end" in player.r:
            with gzip.open(file, "wt", compresslevel=1) as out:
                json.dump(player.r, out)
            (logs := file.with_suffix(".logs")).mkdir(exist_ok=True)
            for host in player.hosts:
                if (log := lab.layout.host(host).log).exists():
                    shutil.copy(log, logs / host)
        shutil.rmtree(lab.folder, ignore_errors=True)
