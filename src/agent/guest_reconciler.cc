#include "agent/guest_reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/names.h"
#include "ledger/rules/uncommitted.h"
#include "move/recovery.h"
#include "vault/unwritten.h"

namespace gangway::agent {

using ledger::RunDecision;
using proto::GuestRecord;
using Report = proto::ChangeGuest::Report;

constexpr Duration kPollInterval = 2s;
// The coordinator tells both ends of an abort, but only once, and only if it can reach them.
constexpr Duration kConfirmInterval = 5s;
constexpr int kMaxStarts = 3;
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
      if (!local_guest->definition().has_libvirt() && !local_guest->vmm().is_alive())
        reconcile_soon(local_guest->name());
    }
    for (const std::string& guest : std::set(awaiting_commit_)) reconcile_soon(guest);
    // A move file that an administrator has mended has another guest's name than before.
    for (const std::string& guest :
         domains_ ? domains_->fenced_guests() : std::set<std::string>()) {
      if (slots_[guest].expired()) reconcile_soon(guest);
    }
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
  slot->lacked_move_file |= domains_ == nullptr || !domains_->fenced_guests().contains(guest);
  if (std::exchange(slot->reconcile_wanted, true)) return;
  spawn("reconciling " + guest, [this, slot, guest]() -> Task<> {
    std::optional<Error> error;
    {
      const Semaphore::Permit lock = co_await slot->lock.acquire();
      GANGWAY_CHECK(!slot->move && slot->reconcile_wanted);
      slot->reconcile_wanted = false;
      if (slot->has_successor) co_return reconcile_soon(guest);  // behind it, so as not to abort it
      unsettled_.insert(guest);
      error = co_await try_await(reconcile(guest, !std::exchange(slot->lacked_move_file, false)));
      if (!error) unsettled_.erase(guest);
      for (const auto& instance : guests_.of(guest)) {
        if (instance->pause() != guest::LocalGuest::Pause::kNone) continue;
        co_await move::report_outlasting_pause(ledger_.unfenced(), *instance,
                                               guests_.directory_of(instance->instance()));
      }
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
    if (!retrying_.insert(guest).second) co_return;  // or each request would add a chain of retries
    co_await sleep(unmanaged ? kUnmanagedRetryDelay : 1s);
    retrying_.erase(guest);
    reconcile_soon(guest);
  });
}

Task<> GuestReconciler::reconcile_all() {
  std::set<std::string> unsettled = guests_.unadopted();
  unsettled.merge(guests_.emulated());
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
  for (const auto& move : assignments.unsettled_moves()) unsettled.insert(move.guest());
  if (domains_ != nullptr) unsettled.merge(domains_->fenced_guests());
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
  for (const std::string& guest : guests_.emulated()) checks.start(check(guest));
  co_await checks.join();
  co_return unmanaged;
}

// Throws Error::kCorrupt if the ledger and this host contradict each other.
//
// The end of a domain's move brings several requests, for which its move file is enough. The
// coordinator repeats a request that has had another reason.
Task<> GuestReconciler::reconcile(std::string guest, bool had_move_file) {
  // A domain may have the name of an emulated guest, and neither must hold up the other.
  bool is_settled = true;
  bool may_be_emulated = true;  // to ask the ledger that would cost a write
  const auto settle = [&]() -> Task<> {
    is_settled = co_await domains_->settle_files(guest);
    may_be_emulated = !had_move_file;
    if (had_move_file) co_return;
    const proto::HostAssignments assigned = co_await ledger_.unfenced().assignments();
    may_be_emulated =
        assigned.is_incomplete() || std::ranges::any_of(assigned.guests(), [&](auto& each) {
          return each.definition().name() == guest && !each.definition().has_libvirt();
        });
    if (is_settled) is_settled = co_await domains_->settle_others(guest, assigned);
  };
  std::optional<Error> error;
  if (domains_ != nullptr) error = co_await try_await(settle());
  if (may_be_emulated || !guests_.of(guest).empty() || guests_.unadopted().contains(guest)) {
    co_await reconcile_emulated(guest);
  } else {
    awaiting_commit_.erase(guest);
  }
  if (!is_settled) awaiting_commit_.insert(guest);
  if (error) throw Error(*error);
}

Task<> GuestReconciler::reconcile_emulated(std::string guest) {
  co_await guests_.adopt_rest(guest);
  auto record = co_await ledger_.confirm(guest);
  if (record && record->definition().has_libvirt()) record.reset();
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
  if (!record) {
    if (guests_.of(guest).empty()) awaiting_commit_.erase(guest);
    // A deletion asks the owner first, so this may be a store that has lost everything.
    for (const auto& local_guest : guests_.of(guest)) {
      if (!local_guest->vmm().is_alive()) co_await guests_.destroy(local_guest);
    }
    if (guests_.of(guest).empty()) co_return;
    throw Error(Error::kCorrupt, "the ledger does not know a guest that is here");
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

Task<> GuestReconciler::apply_record(GuestRecord record) {
  const auto local_guests = guests_.of(record.definition().name());
  const bool is_own = record.owner() == self_.host;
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
      if (!is_own) {
        co_await move::make_owed_check(ledger_, local_guest,
                                       guests_.directory_of(local_guest->instance()));
      }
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
    move::PauseNote::end(guests_.directory_of(own->instance()),
                         own->vmm().resumed_at().value_or(now()));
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
  if (is_source) {
    // The paused instance is the only one that the record lets this host keep.
    const auto instances = guests_.of(guest);
    const auto paused = instances.empty() ? nullptr : instances[0];
    co_await move::check_after_restart(ledger_, record, paused);
  } else if (!record.uncommitted().replicas().empty() || record.uncommitted().awaits_resume()) {
    proto::ChangeGuest change = ledger::synced_request(self_, guest, MoveId{move.id()}, {});
    if (record.uncommitted().awaits_resume()) {
      const Path directory = guests_.directory_of(InstanceId{record.instance()});
      if (const auto pause = move::PauseNote::read(directory))
        change.mutable_synced()->set_held_us(to_microseconds(pause->length()));
    }
    co_await ledger_.ask(std::move(change));
    vault_reconciler_.wake();
  }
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
