// The agent's other half: making what is on this host agree with the ledger. It is the one path by
// which guests are booted, restored, adopted, and resumed or ended after a daemon has died.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/agent.h"
#include "guest/orphans.h"

namespace gangway::agent {

using move::Verdict;
using proto::GuestRecord;
using Report = proto::ChangeGuest::Report;

constexpr int kMostStarts = 3;
constexpr Duration kRestWhileUnmanaged = 5s;  // only an administrator can end that

void Agent::reconcile_soon(const std::string& guest) {
  const SlotPtr slot = slot_of(guest);
  if (slot->move && slot->move->is_open()) {
    // A move settles itself, but may not know yet that another has aborted it.
    spawn("checking a move of " + guest, [this, slot, guest, id = slot->move->id]() -> Task<> {
      const auto record = co_await clerk_.confirm(guest);
      if (slot->move && slot->move->id == id && (!record || record->move().id() != id)) {
        slot->move->cancel("it was decided elsewhere");
      }
    });
  }
  if (std::exchange(slot->reconcile_wanted, true)) return;
  spawn("reconciling " + guest, [this, slot, guest]() -> Task<> {
    std::optional<Error> error;
    {
      const Gate::Pass turn = co_await slot->turn.enter();
      slot->reconcile_wanted = false;
      error = co_await attempt(reconcile(guest));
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
    co_await sleep(unmanaged ? kRestWhileUnmanaged : 1s);
    reconcile_soon(guest);
  });
}

Task<> Agent::reconcile_all() {
  std::set<std::string> unsettled;
  for (const auto& copy : copies_.all()) unsettled.insert(copy->name());
  const proto::Duties duties = co_await ledger_.duties();
  for (const GuestRecord& record : duties.guests()) {
    if (record.uncommitted().move().source() == member_.name()) {
      unsettled.insert(record.definition().name());
    }
    if (record.owner() != member_.name()) continue;
    const auto copies = copies_.of(record.definition().name());
    if (copies.size() == 1 && copies[0]->is_hashing_ahead() &&
        move::judge(record, clerk_.self(), copies[0]->instance()) == Verdict::kRun) {
      unsettled.erase(record.definition().name());
    } else {
      unsettled.insert(record.definition().name());
    }
  }
  for (const std::string& guest : unsettled) reconcile_soon(guest);
}

// Throws Error::kCorrupt if the ledger and this host contradict each other.
Task<> Agent::reconcile(std::string guest) {
  auto record = co_await clerk_.confirm(guest);
  if (record && record->has_move()) {
    const auto copies = copies_.of(guest);
    const uint64_t move = record->move().id();
    if (record->owner() == member_.name() ||
        std::ranges::count(copies, move, &guest::Copy::instance) != 0) {
      proto::ChangeGuest abort;
      abort.set_guest(guest);
      abort.mutable_abort()->set_id(move);
      abort.mutable_abort()->set_reason(member_.name() +
                                        " was no longer running its end of the move");
      record = co_await clerk_.ask(abort);
    }
  }
  // A copy that a move left behind may outlast its guest. If the store knows how that move ended,
  // it has not been wiped, and says that the guest was deleted.
  for (const auto& copy : copies_.of(guest)) {
    if (record) break;
    proto::ChangeGuest abort;
    abort.set_guest(guest);
    abort.mutable_abort()->set_id(copies_.last_move(*copy));
    record = co_await clerk_.ask(abort);
  }
  if (!record) {
    if (copies_.of(guest).empty()) awaiting_commit_.erase(guest);
    // A deletion asks the owner first, so this may be a store that has lost everything.
    for (const auto& copy : copies_.of(guest)) {
      if (!copy->process().is_alive()) co_await copies_.destroy(copy);
    }
    if (copies_.of(guest).empty()) co_return;
    throw Error(Error::kCorrupt, "the ledger does not know a guest that is here");
  }
  if (std::ranges::count(record->image().wanted(), member_.name()) != 0) curator_.wake();
  co_await obey(*record);
  co_await follow_commit(*record);
}

// That this daemon has no copy of a guest does not show that its process has ended.
Task<> Agent::check_is_gone(const GuestRecord& record) {
  const Path directory = copies_.directory_of(record.instance());
  const auto process = co_await blocking().run([&] { return guest::find_orphan(directory); });
  if (!process) co_return;
  throw Error(Error::kCorrupt,
              "it still runs as process {}, but {} has gone. Put run_dir back and restart this "
              "daemon, or end that process to have the guest started again",
              *process, directory.string());
}

Task<> Agent::obey(GuestRecord record) {
  const auto copies = copies_.of(record.definition().name());
  const bool may_have_run =
      record.state() == GuestRecord::RUNNING || record.state() == GuestRecord::DELETING;
  if (may_have_run && record.owner() == member_.name() && record.boot_id() == settings_.boot_id &&
      std::ranges::count(copies, record.instance(), &guest::Copy::instance) == 0) {
    co_await check_is_gone(record);
  }

  std::shared_ptr<guest::Copy> own;
  for (const auto& copy : copies) {
    if (move::judge(record, clerk_.self(), copy->instance()) == Verdict::kEnd ||
        !copy->process().is_alive()) {
      co_await copies_.destroy(copy);
    } else if (copy->instance() == record.instance()) {
      own = copy;
    }
  }
  if (record.owner() != member_.name()) co_return;
  if (record.state() == GuestRecord::DELETING) {
    co_await report(record, Report::DELETED);
    co_return curator_.wake();
  }

  const Verdict verdict = move::judge(record, clerk_.self(), record.instance());
  if (verdict == Verdict::kEnd) co_return;  // from an earlier boot, say: the coordinator's business
  if (record.has_move()) throw Error(Error::kConflict, "a move is still open");
  if (verdict == Verdict::kWait) {
    auto error = own ? std::nullopt : co_await attempt(start(record));
    // A process that dies as it starts may not do so again, and to give up takes an administrator.
    for (int tries = 1; error && error->kind() == Error::kFailed && tries < kMostStarts; ++tries) {
      error = co_await attempt(start(record));
    }
    if (error && (error->kind() == Error::kUnknown || error->kind() == Error::kNoRoom))
      throw Error(*error);
    if (error)
      spdlog::error("cannot start: {}: guest={}", error->what(), record.definition().name());
    const auto after = co_await report(record, error ? Report::FAILED : Report::STARTED,
                                       error ? error->what() : "");
    if (after && after->SerializeAsString() != record.SerializeAsString()) co_await obey(*after);
  } else if (own) {
    co_await blocking().run([&] { own->process().resume(); }, Priority::kUrgent);
    own->hash_ahead();
    if (record.starting() != GuestRecord::RUNNING) co_await report(record, Report::RESUMED);
  } else {
    spdlog::error("its process has died: guest={}", record.definition().name());
    co_await report(record, Report::DIED, "its process died");
  }
}

Task<> Agent::start(const GuestRecord& record) {
  const bool restoring = record.state() == GuestRecord::RESTORING;
  spdlog::info("{}: guest={}", restoring ? "restoring" : "booting", record.definition().name());
  co_await copies_.create(record.definition(), record.instance(),
                          restoring ? guest::Start::kEmpty : guest::Start::kBoot,
                          [&](guest::Copy& copy) -> Task<> {
                            if (restoring) co_await curator_.restore(copy, record.image());
                          });
}

Task<std::optional<GuestRecord>> Agent::report(const GuestRecord& record, Report::What what,
                                               std::string reason) {
  proto::ChangeGuest change;
  change.set_guest(record.definition().name());
  change.mutable_report()->set_what(what);
  change.mutable_report()->set_instance(record.instance());
  change.mutable_report()->set_boot_id(settings_.boot_id);
  change.mutable_report()->set_reason(std::move(reason));
  return clerk_.ask(std::move(change));
}

}  // namespace gangway::agent
