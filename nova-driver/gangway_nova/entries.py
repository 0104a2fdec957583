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

# These undo a destination's preparation, and would harm a guest that has come there since.
UNDOINGS = "rollback_live_migration_at_destination remove_volume_connection".split()

# These begin to take the guest elsewhere, and each has a check of its own.
BEGINNINGS = """
    live_migration pre_live_migration resize_instance prep_snapshot_based_resize_at_source
""".split()

# These touch no running guest, or follow one of the above.
FREE = """
    build_and_run_instance unshelve_instance prep_resize finish_resize confirm_resize revert_resize
    finish_revert_resize prep_snapshot_based_resize_at_dest finish_snapshot_based_resize_at_dest
    confirm_snapshot_based_resize_at_source revert_snapshot_based_resize_at_dest
    finish_revert_snapshot_based_resize_at_source check_can_live_migrate_destination
    check_can_live_migrate_source live_migration_force_complete live_migration_abort
    post_live_migration_at_destination drop_move_claim_at_destination get_diagnostics
    get_instance_diagnostics get_console_output get_vnc_console get_spice_console get_rdp_console
    get_mks_console get_serial_console validate_console_port extend_volume power_update
""".split()
