"""What each entry of Nova's compute manager does, if it takes an instance. gate.py acts on that.

The lists cover all releases, so a manager may lack some of their entries.
"""

# Orders to the guest's host, which nobody waits for.
ORDERS = """
    terminate_instance soft_delete_instance restore_instance stop_instance start_instance
    reboot_instance rebuild_instance rescue_instance unrescue_instance pause_instance
    unpause_instance suspend_instance resume_instance shelve_instance shelve_offload_instance
    trigger_crash_dump backup_instance snapshot_instance volume_snapshot_create
    volume_snapshot_delete unquiesce_instance attach_volume detach_volume swap_volume
    detach_interface add_fixed_ip_to_instance remove_fixed_ip_from_instance inject_network_info
    allow_share deny_share
""".split()

# The same, but their callers wait for a result.
CALLS = "set_admin_password quiesce_instance reserve_block_device_name attach_interface".split()

# Those of the orders that take something from a guest, and that no task shows to be pending.
PERISHABLE = """
    detach_volume detach_interface remove_fixed_ip_from_instance trigger_crash_dump
""".split()

# Those of the orders that a tenant can repeat without limit while the first one waits.
REPEATABLE = "reboot_instance terminate_instance".split()

# The steps of a live migration, which steps.py checks. The first are for its source.
AT_SOURCE = "live_migration live_migration_abort live_migration_force_complete".split()
# These lead it on at its destination. Their callers must hear of a refusal.
ADVANCES = """
    check_can_live_migrate_destination pre_live_migration post_live_migration_at_destination
""".split()
# These undo a destination's preparation.
UNDOINGS = """
    rollback_live_migration_at_destination remove_volume_connection drop_move_claim_at_destination
""".split()
STEPS = [*AT_SOURCE, *ADVANCES, *UNDOINGS]

# These begin a cold migration, and each has a check of its own.
BEGINNINGS = "resize_instance prep_snapshot_based_resize_at_source".split()

# These touch no running guest, or follow one of the above.
FREE = """
    build_and_run_instance unshelve_instance prep_resize finish_resize confirm_resize revert_resize
    finish_revert_resize prep_snapshot_based_resize_at_dest finish_snapshot_based_resize_at_dest
    confirm_snapshot_based_resize_at_source revert_snapshot_based_resize_at_dest
    finish_revert_snapshot_based_resize_at_source check_can_live_migrate_source get_diagnostics
    get_instance_diagnostics get_console_output get_vnc_console get_spice_console get_rdp_console
    get_mks_console get_serial_console validate_console_port extend_volume power_update
""".split()
