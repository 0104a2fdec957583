#include "ledger/rules/restarts.h"

#include "base/error.h"

namespace gangway::ledger {
namespace {

using proto::GuestRecord;
using proto::MoveRecord;

constexpr int kMaxFailedHosts = 4;

Effect stop(const GuestRecord& guest, const std::string& reason, int64_t unix_ms) {
  Effect effect = enter(guest, GuestRecord::STOPPED, MoveRecord::FAULT, reason, unix_ms);
  effect.guest->clear_starting();
  return effect;
}

}  // namespace

Effect mark_stopped(const GuestRecord& guest, const std::string& cause, int64_t unix_ms) {
  if (guest.state() == GuestRecord::DELETING) return {};
  Effect effect = stop(guest, guest.owner() + " lost power", unix_ms);
  effect.guest->mutable_restart()->set_cause(shortened(cause));
  return effect;
}

Effect mark_failed(const GuestRecord& guest, const std::string& last_error, int64_t unix_ms) {
  if (guest.state() == GuestRecord::DELETING) return {};
  Effect effect = enter(guest, GuestRecord::FAILED, MoveRecord::FAULT, last_error, unix_ms);
  effect.guest->set_last_error(shortened(last_error));
  effect.guest->clear_restart();
  return effect;
}

Effect recover(const GuestRecord& guest, const proto::HostRecord& owner, uint64_t instance,
               Start start, int64_t unix_ms) {
  if (guest.state() == GuestRecord::DELETING) return {};
  Effect effect =
      enter(guest, start == Start::kRestore ? GuestRecord::RESTORING : GuestRecord::BOOTING,
            MoveRecord::FAULT, guest.owner() + " lost power", unix_ms);
  GANGWAY_CHECK(start == Start::kReboot || effect.guest->image().restorable());
  assign(effect, owner.name(), owner.boot_id(), instance);
  return effect;
}

Effect fail_start(const GuestRecord& guest, const std::string& reason, int64_t unix_ms) {
  if (!guest.has_restart()) return mark_failed(guest, reason, unix_ms);
  Effect effect = stop(guest, reason, unix_ms);
  proto::Restart& restart = *effect.guest->mutable_restart();
  auto& hosts = *restart.mutable_failed_on();
  hosts.erase(std::remove(hosts.begin(), hosts.end(), guest.owner()), hosts.end());
  if (hosts.size() == kMaxFailedHosts) hosts.erase(hosts.begin());
  restart.add_failed_on(guest.owner());
  restart.set_failure(shortened(fmt::format("{} could not start it: {}", guest.owner(), reason)));
  return effect;
}

void end_restart(GuestRecord& guest) {
  if (guest.restart().failure().empty() || guest.starting() == GuestRecord::RUNNING)
    return guest.clear_restart();
  guest.mutable_restart()->set_started_from(guest.starting());
  guest.mutable_restart()->clear_failure();
}

Effect try_again(const GuestRecord& guest) {
  Effect effect{.guest = guest};
  effect.guest->set_state(GuestRecord::STOPPED);
  effect.guest->clear_last_error();
  proto::Restart& restart = *effect.guest->mutable_restart();
  if (guest.state() == GuestRecord::FAILED)
    restart.set_cause(shortened("it had failed: " + guest.last_error()));
  restart.clear_failure();
  restart.clear_failure_is_logged();
  return effect;
}

Effect explain(const GuestRecord& guest, const std::string& last_error) {
  if (guest.last_error() == shortened(last_error)) return {};
  Effect effect{.guest = guest};
  effect.guest->set_last_error(shortened(last_error));
  return effect;
}

std::string cause_of_loss(const GuestRecord& guest) {
  return guest.restart().cause().empty() ? "its process died" : guest.restart().cause();
}

std::string trouble_of(const GuestRecord& guest) {
  const std::string& failure = guest.restart().failure();
  if (!failure.empty()) {
    return fmt::format("{}; {}", failure,
                       guest.last_error().empty() ? "it is tried again" : guest.last_error());
  }
  const bool is_unexplained = guest.state() == GuestRecord::STOPPED && guest.last_error().empty();
  return is_unexplained ? cause_of_loss(guest) : guest.last_error();
}

}  // namespace gangway::ledger
