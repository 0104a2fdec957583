#include "control/nova/rules.h"

namespace gangway::control {
namespace {

using proto::NovaClaim;

bool does_nova_agree(const proto::NovaMigration& record, const NovaFacts& facts) {
  const bool has_ended = facts.migration && facts.migration->has_ended();
  // The migration of a deleted instance still holds an allocation, and attachments of volumes.
  if (!facts.server)
    return has_ended || !facts.migration || !facts.is_source_off || facts.has_asked_to_finish;
  if (!facts.has_moved) {
    if (!facts.migration) return facts.server->task != "migrating" && !facts.may_be_on_its_way;
    // Nova leaves a migration open for ever if a service dies at the wrong moment.
    return has_ended || (facts.server->task != "migrating" && facts.is_old);
  }
  const bool is_completed = has_ended && facts.migration->status == "completed";
  // Once a driver has mended the records, only a later order can have brought it back.
  if (facts.server->host == record.nova_source())
    return is_completed && (facts.claim == NovaClaim::NONE || facts.has_tried_to_mend);
  return is_completed || (facts.has_tried_to_mend && facts.server->task != "migrating");
}

}  // namespace

NovaStep next_step(const proto::NovaMigration& record, const NovaFacts& facts) {
  const NovaClaim::State claim = facts.claim.value_or(NovaClaim::NONE);
  const bool is_undecided = claim != NovaClaim::NONE && claim < NovaClaim::MOVED;
  if (facts.may_run_although_deleted && !is_undecided) return NovaStep::kEndGuest;
  if (!does_nova_agree(record, facts)) {
    // A source's driver that lives must be left to finish, or the two would undo each other's work.
    // No source hears of a migration whose conductor has died.
    const bool is_orphan =
        facts.is_source_off || (facts.has_moved && facts.claim == NovaClaim::NONE) ||
        (facts.migration && !facts.migration->is_scheduled && facts.is_conductor_overdue);
    return is_orphan && !facts.is_moving && facts.migration ? NovaStep::kFinish : NovaStep::kWait;
  }
  if (is_undecided) return NovaStep::kCancel;
  if (facts.is_moving) return NovaStep::kWait;
  // Nova gives a failed preparation its status before the rollback, which can fail too.
  if (facts.server && facts.server->task == "migrating" && facts.migration &&
      facts.migration->status == "error" && !facts.is_old) {
    return facts.is_source_off ? NovaStep::kFinish : NovaStep::kWait;
  }
  // Nova's conductor puts a sound instance in ERROR if anything fails that it has not foreseen, as
  // when a port has just been deleted. Gangway has asked for that migration, so a driver undoes it.
  if (facts.server && facts.server->status == "ERROR" && facts.migration &&
      !facts.migration->is_scheduled && !facts.has_tried_to_mend && !facts.is_old) {
    return NovaStep::kFinish;
  }
  // Its conductor tries only once to give the source's share back to the instance.
  if (facts.has_stranded_share && !facts.is_old) return NovaStep::kFinish;
  if (claim == NovaClaim::NONE) return NovaStep::kClose;
  return facts.is_bound ? NovaStep::kWait : NovaStep::kRelease;
}

std::string why_nova_keeps(const std::optional<nova::Server>& server, const std::string& host) {
  if (server && !server->task.empty()) return "";
  if (!server || server->host != host) return "Nova has no such instance on its host";
  if (server->status == "ACTIVE" || server->status == "PAUSED") return "";
  return fmt::format("Nova has it as {}, and migrates only ACTIVE and PAUSED instances",
                     server->status);
}

}  // namespace gangway::control
