#include "agent/guest_reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/names.h"
#include "ledger/rules/uncommitted.h"
#include "move/pause_note.h"
#include "vault/unwritten.h"

namespace gangway::agent {

using ledger::RunDecision;
using proto::GuestRecord;
using Report = proto::ChangeGuest::Report;

constexpr Duration kPollInterval = 2s;
// The coordinator tells both ends of an abort, but only once, and only if it can reach them.
constexpr Duration kConfirmInterval = 5s;
constexpr int kMaxStarts = 3;
constexpr int kMaxPauseReports = 30;
constexpr Duration kUnmanagedRetryDelay = 5s;  // only an administrator can end that

std::shared_ptr<GuestReconciler::Slot> GuestReconciler::slot_of(const std::string& guest) {
  check_on_loop();
  check_name("a guest", guest);
  auto slot = slots_[guest].lock();
  if (!slot) slots_[guest] = slot = std::make_shared<Slot>();
  return slot;
}

Task<> GuestReconciler::poll() {
  for (;;) {
    co_await sleep(kPollInterval);
    for (const auto& local_guest : guests_.running()) {
      if (!local_guest->vmm().is_alive()) reconcile_soon(local_guest->name());
    }
    for (const std::string& guest : std::set(awaiting_commit_)) reconcile_soon(guest);
    if (std::exchange(has_missed_records_, false)) {
      spawn("looking for mended records", [this]() -> Task<> {
        co_await sleep(kUnmanagedRetryDelay);
        if (co_await try_await(reconcile_all())) has_missed_records_ = true;
      });
    }
    std::erase_if(slots_, [](const auto& slot) { return slot.second.expired(); });
    for (const auto& [guest, weak] : std::map(slots_)) {
      const auto slot = weak.lock();
      if (slot && slot->move && now() - kConfirmInterval >= slot->move->confirmed_at)
        confirm_move(guest, slot);
    }
  }
}

Task<> GuestReconciler::reconcile_domain(std::string guest) {
  const auto attempt = [&]() -> Task<> {
    const auto record = co_await ledger_.confirm(guest);
    if (!record) throw Error(Error::kNotFound, "it has no record");
    co_await domains_->reconcile(guest, record);
  };
  if (co_await try_await(attempt())) reconcile_soon(guest);
}

// A move finds its own outcome, but may not know yet that somebody else has aborted it.
void GuestReconciler::confirm_move(const std::string& guest, const std::shared_ptr<Slot>& slot) {
  if (!slot->move || (slot->move->source != nullptr && !slot->move->source->has_opened())) return;
  slot->move->confirmed_at = Time::max();
  spawn("checking a move of " + guest, [this, slot, guest, id = slot->move->id]() -> Task<> {
    const auto is_open = [&] { return slot->move && slot->move->id == id; };
    std::optional<proto::GuestRecord> record;
    while (is_open() && co_await try_await(ledger_.confirm(guest), record)) co_await sleep(1s);
    if (!is_open()) co_return;
    if (record && record->move().id() == id) {
      slot->move->confirmed_at = now();
    } else {
      slot->move->cancel("another host has decided the move");
    }
  });
}

void GuestReconciler::reconcile_soon(const std::string& guest) {
  const auto slot = slot_of(guest);
  confirm_move(guest, slot);
  if (std::exchange(slot->reconcile_wanted, true)) return;
  spawn("reconciling " + guest, [this, slot, guest]() -> Task<> {
    std::optional<Error> error;
    {
      const Semaphore::Permit lock = co_await slot->lock.acquire();
      GANGWAY_CHECK(!slot->move && slot->reconcile_wanted);
      slot->reconcile_wanted = false;
      if (slot->has_successor) co_return reconcile_soon(guest);  // behind it, so as not to abort it
      unsettled_.insert(guest);
      error = co_await try_await(reconcile(guest));
      if (!error) unsettled_.erase(guest);
      co_await report_outlasting_pause(guest);
    }
    // With no answer from the ledger, nothing new is known.
    const bool unmanaged = error && error->kind() == Error::kCorrupt;
    if (!error || unmanaged) registration_.set_unmanaged(guest, unmanaged);
    if (!error) co_return;
    if (unmanaged) {
      spdlog::error("{}; leaving it as it is: guest={}", error->what(), guest);
    } else {
      spdlog::warn("will try again: {}: guest={}", error->what(), guest);
    }
    co_await sleep(unmanaged ? kUnmanagedRetryDelay : 1s);
    reconcile_soon(guest);
  });
}

// No move is under way, so a note beside an instance that runs is of a pause that has just ended.
Task<> GuestReconciler::report_outlasting_pause(std::string guest) {
  for (const auto& instance : guests_.of(guest)) {
    if (instance->pause() != guest::LocalGuest::Pause::kNone) continue;
    const auto note = move::PauseNote::take(guests_.directory_of(instance->instance()));
    if (!note) continue;
    proto::ReportMoveStats report;
    report.set_id(note->move);
    report.set_outlasting_pause_us(to_microseconds(now() - note->began));
    // The first try holds the guest's next move up, and so the end of its drain.
    if (!co_await try_await(ledger_.unfenced().send_stats(report))) continue;
    spawn("reporting a pause of " + guest, [this, report]() -> Task<> {
      for (int tries = 0; tries < kMaxPauseReports; ++tries, co_await sleep(1s)) {
        if (!co_await try_await(ledger_.unfenced().send_stats(report))) break;
      }
    });
  }
}

Task<> GuestReconciler::reconcile_all() {
  std::set<std::string> unsettled = guests_.unadopted();
  for (const auto& local_guest : guests_.all()) unsettled.insert(local_guest->name());
  const proto::HostAssignments assignments = co_await ledger_.unfenced().assignments();
  has_missed_records_ = assignments.is_incomplete();
  for (const GuestRecord& record : assignments.guests()) {
    if (record.uncommitted().move().source() == self_.host) {
      unsettled.insert(record.definition().name());
    }
    if (record.owner() != self_.host) continue;
    const auto local_guests = guests_.of(record.definition().name());
    if (local_guests.size() == 1 && local_guests[0]->has_run_here() &&
        ledger::may_run(record, self_, local_guests[0]->instance()) == RunDecision::kRun) {
      unsettled.erase(record.definition().name());
    } else {
      unsettled.insert(record.definition().name());
    }
  }
  unsettled.insert(registration_.unmanaged().begin(), registration_.unmanaged().end());
  for (const std::string& guest : unsettled) reconcile_soon(guest);
}

Task<std::set<std::string>> GuestReconciler::find_unmanaged() {
  std::set<std::string> unmanaged = guests_.unadopted();
  const auto check = [&](std::string guest) -> Task<> {
    try {
      const auto record = co_await ledger_.confirm(guest);
      if (record && !guests_.runs_namesake_of(*record)) co_return;
    } catch (const Error& error) {
      if (error.kind() != Error::kCorrupt) throw;
    }
    unmanaged.insert(guest);
  };
  TaskGroup checks;
  for (const auto& local_guest : guests_.all()) checks.start(check(local_guest->name()));
  co_await checks.join();
  co_return unmanaged;
}

// Throws Error::kCorrupt if the ledger and this host contradict each other.
Task<> GuestReconciler::reconcile(std::string guest) {
  co_await guests_.adopt_rest(guest);
  auto record = co_await ledger_.confirm(guest);
  // This instance is the guest, and no copy of it. To end it would end the guest.
  for (const auto& local_guest : guests_.of(guest)) {
    if (!record || record->instance() != local_guest->instance() || record->owner() == self_.host ||
        !local_guest->vmm().is_alive()) {
      continue;
    }
    throw Error(Error::kCorrupt,
                "it runs here, but the ledger has this very instance on {0}. If this host was "
                "called {0}, give it that name back, and drain it before you rename it",
                record->owner());
  }
  if (record && record->has_move()) {
    const auto local_guests = guests_.of(guest);
    const uint64_t move = record->move().id();
    if (record->owner() == self_.host ||
        std::ranges::count(local_guests, move, &guest::LocalGuest::instance) != 0) {
      record = co_await ledger_.ask(ledger::abort_request(
          guest, MoveId{move}, self_.host + " was no longer running its end of the move"));
    }
  }
  // An instance that a move left behind may outlast its guest. If the store knows how that move
  // ended, it has not been wiped, and says that the guest was deleted.
  for (const auto& local_guest : guests_.of(guest)) {
    if (record) break;
    record =
        co_await ledger_.ask(ledger::abort_request(guest, MoveId{guests_.last_move(*local_guest)}));
  }
  if (domains_ != nullptr) record = co_await domains_->reconcile(guest, std::move(record));
  if (!record) {
    if (guests_.of(guest).empty()) awaiting_commit_.erase(guest);
    // A deletion asks the owner first, so this may be a store that has lost everything.
    for (const auto& local_guest : guests_.of(guest)) {
      if (!local_guest->vmm().is_alive()) co_await guests_.destroy(local_guest);
    }
    if (guests_.of(guest).empty()) co_return;
    throw Error(Error::kCorrupt, "the ledger does not know a guest that is here");
  }
  if (domains_ == nullptr && record->definition().has_libvirt() && record->owner() == self_.host &&
      record->boot_id() == self_.boot_id && record->state() == GuestRecord::RUNNING) {
    co_return co_await leave_domain(*record);
  }
  for (const proto::Image* image : ledger::images_of(*record)) {
    if (std::ranges::count(image->wanted(), self_.host) != 0) vault_reconciler_.wake();
  }
  co_await guests_.end_spare_namesakes(*record, ledger_);
  if (guests_.runs_namesake_of(*record))
    throw Error(Error::kCorrupt, "it runs here, but the ledger has another guest of this name");
  co_await apply_record(*record);
  co_await follow_commit(*record);
}

// The domain was taken up while this daemon had a libvirt_uri. It is unmanaged until it stops.
Task<> GuestReconciler::leave_domain(const GuestRecord& record) {
  const auto instances = guests_.of(record.definition().name());
  if (std::ranges::any_of(instances, [](auto& each) { return each->vmm().is_alive(); })) {
    throw Error(Error::kCorrupt, "it is a domain, and guests.libvirt_uri is not set");
  }
  co_await check_is_gone(record);
  co_await ledger_.report(record, Report::GONE);
}

// A guest's process may still exist although this daemon does not know of it.
Task<> GuestReconciler::check_is_gone(const GuestRecord& record) {
  const Path directory = guests_.directory_of(InstanceId{record.instance()});
  const auto process = co_await blocking().run([&] { return guest::find_orphan(directory); });
  if (!process) co_return;
  throw Error(Error::kCorrupt,
              "it still runs as process {}, but {} has gone. Put run_dir back and restart this "
              "daemon, or end that process to have the guest started again",
              *process, directory.string());
}

// Domains are the DomainReconciler's business.
Task<> GuestReconciler::apply_record(GuestRecord record) {
  auto local_guests = guests_.of(record.definition().name());
  std::erase_if(local_guests, [](const auto& each) { return each->definition().has_libvirt(); });
  const bool is_own = record.owner() == self_.host && !record.definition().has_libvirt();
  const bool may_have_run =
      record.state() == GuestRecord::RUNNING || record.state() == GuestRecord::DELETING;
  if (may_have_run && is_own && record.boot_id() == self_.boot_id &&
      std::ranges::count(local_guests, record.instance(), &guest::LocalGuest::instance) == 0) {
    co_await check_is_gone(record);
  }

  std::shared_ptr<guest::LocalGuest> own;
  for (const auto& local_guest : local_guests) {
    if (ledger::may_run(record, self_, local_guest->instance()) == RunDecision::kEnd ||
        !local_guest->vmm().is_alive()) {
      co_await guests_.destroy(local_guest);
    } else if (local_guest->instance() == record.instance()) {
      own = local_guest;
    }
  }
  if (!is_own) co_return;
  if (record.state() == GuestRecord::DELETING) {
    co_await ledger_.report(record, Report::DELETED);
    co_return vault_reconciler_.wake();
  }

  const RunDecision decision = ledger::may_run(record, self_, InstanceId{record.instance()});
  if (decision == RunDecision::kEnd)
    co_return;  // from an earlier boot, say: the coordinator's business
  if (record.has_move()) throw Error(Error::kConflict, "a move is still open");
  if (decision == RunDecision::kWait) {
    auto error = own ? std::nullopt : co_await try_await(start(record));
    // A process that died as it started may succeed next time. Giving up would need an
    // administrator, so this is reported as a death.
    for (int tries = 1; error && error->kind() == Error::kFailed && tries < kMaxStarts; ++tries) {
      error = co_await try_await(start(record));
    }
    // After a loss the coordinator chooses another host, if this one turns out to have no room.
    const bool waits_for_room = error && error->kind() == Error::kNoRoom && !record.has_restart();
    if (waits_for_room || (error && error->kind() == Error::kUnknown)) throw Error(*error);
    if (error)
      spdlog::error("cannot start: {}: guest={}", error->what(), record.definition().name());
    const auto after = co_await ledger_.report(record, error ? Report::FAILED : Report::STARTED,
                                               error ? error->what() : "");
    if (after && after->SerializeAsString() != record.SerializeAsString())
      co_await apply_record(*after);
  } else if (own) {
    co_await blocking().run([&] { own->vmm().resume(); }, Priority::kUrgent);
    own->note_running();
    guests_.note_life(*own, record);
    guests_.note_running(*own);
    if (record.starting() != GuestRecord::RUNNING) co_await ledger_.report(record, Report::RESUMED);
  } else {
    spdlog::error("its process has died: guest={}", record.definition().name());
    co_await ledger_.report(record, Report::DIED, "its process died");
  }
}

// Runs after the host has been made to agree with the record. The guest's lock is held, so no move
// is syncing its image or checking its instance here.
Task<> GuestReconciler::follow_commit(const GuestRecord& record) {
  const std::string& guest = record.definition().name();
  const proto::MoveRecord& move = record.uncommitted().move();
  const bool is_source = move.source() == self_.host;
  if (!is_source && move.destination() != self_.host) {
    awaiting_commit_.erase(guest);
    co_return vault::remove_unwritten(guests_.directory_of(InstanceId{record.instance()}));
  }
  awaiting_commit_.insert(guest);
  if (is_source && move.source_check() == proto::MoveRecord::NO_CHECK) {
    co_await check_after_restart(guest, record.uncommitted());
  } else if (!is_source &&
             (!record.uncommitted().replicas().empty() || record.uncommitted().awaits_resume())) {
    proto::ChangeGuest change = ledger::synced_request(self_, guest, MoveId{move.id()}, {});
    std::optional<move::ArrivalNote> arrival;
    if (record.uncommitted().awaits_resume()) {
      const InstanceId instance{record.instance()};
      arrival.emplace(guests_.directory_of(instance), guest, instance);
      // apply_record() has just resumed it. The note matters only if this report is lost.
      const auto note = [&]() -> Task<> {
        co_return arrival->write(move::ArrivalNote::Stage::kStarted);
      };
      if (arrival->stage() && arrival->stage() != move::ArrivalNote::Stage::kStarted)
        co_await try_await(note());
      change.mutable_synced()->set_held_us(to_microseconds(arrival->held()));
    }
    co_await ledger_.ask(std::move(change));
    if (arrival) arrival->remove();
    vault_reconciler_.wake();
  }
}

// The source's check, when only the root is left to check against. The paused instance is the only
// one that the record lets this host keep, and its process may have gone.
Task<> GuestReconciler::check_after_restart(std::string guest, proto::UncommittedMove move) {
  const auto instances = guests_.of(guest);
  const bool can_check =
      !instances.empty() && move.device_state_digest().size() == sizeof(page::Digest);
  proto::ChangeGuest change =
      ledger::checked_request(guest, MoveId{move.move().id()},
                              can_check ? proto::MoveRecord::CHECKED : proto::MoveRecord::SKIPPED);
  const bool differs = can_check && !co_await move::matches_root(*instances[0], move);
  if (differs && instances[0]->vmm().departure().writes_after_saving()) {
    // The tracking that could tell those harmless writes from others has ended with the daemon.
    change.mutable_checked()->set_check(proto::MoveRecord::SKIPPED);
  } else if (differs) {
    spdlog::error("a broken promise: the paused instance differs from what was sent: guest={}",
                  guest);
    // A root does not tell how many pages differ.
    change.mutable_checked()->mutable_stats()->mutable_pause()->set_pages_wrongly_unread(1);
  }
  co_await ledger_.retry_until_answered(change);
}

Task<> GuestReconciler::start(const GuestRecord& record) {
  const bool restoring = record.state() == GuestRecord::RESTORING;
  spdlog::info("{}: guest={}", restoring ? "restoring" : "booting", record.definition().name());
  co_await guests_.create(record.definition(), InstanceId{record.instance()},
                          restoring ? guest::Start::kEmpty : guest::Start::kBoot,
                          [&](guest::LocalGuest& local_guest) -> Task<> {
                            if (restoring)
                              co_await vault_reconciler_.restore(local_guest, record.image());
                          });
}

}  // namespace gangway::agent
