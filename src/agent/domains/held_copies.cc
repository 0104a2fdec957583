// How the DomainReconciler takes over the two copies of a move that an earlier daemon has left.
#include <spdlog/spdlog.h>

#include "agent/domains/reconciler.h"
#include "ledger/rules/uncommitted.h"
#include "move/verification.h"

namespace gangway::agent {

using guest::DomainHost;
using Record = DomainReconciler::Record;
using Report = proto::ChangeGuest::Report;
using Stage = move::ArrivalNote::Stage;

// Either copy is lost to this daemon if run_dir has been emptied. It would then stay paused for
// ever, whether it is the guest or a spare copy.
Task<Record> DomainReconciler::find_held_instance(std::string guest, Record record) {
  if (record && record->owner() == self_.host && record->boot_id() == self_.boot_id &&
      ledger::awaits_arrival(*record)) {
    co_await find_arrival(*record);
    co_return record;
  }
  std::map<std::string, InstanceId> missing;
  for (const auto& [uuid, note] : notes_.all()) {
    if (note.guest() == guest && note.instance() != 0 && note.boot_id() == self_.boot_id &&
        !guests_.domain(uuid)) {
      missing.emplace(uuid, InstanceId{note.instance()});
    }
  }
  for (const auto& [uuid, instance] : missing) {
    proto::GuestDefinition definition = record ? record->definition() : proto::GuestDefinition();
    // Once its move has committed, a source is no longer shown the guest's definition.
    if (definition.libvirt().uuid() != uuid) {
      const auto found =
          co_await libvirt_.run([&](DomainHost& host) { return host.describe(uuid); });
      if (!found) continue;
      definition = found->definition;
      definition.set_name(guest);
    }
    if (!co_await take_back_if_held(definition, instance) || record) continue;
    // As in GuestReconciler::reconcile(): a store that knows how that move ended has not been
    // wiped.
    const MoveId move{guests_.last_move(*guests_.domain(uuid))};
    record = co_await ledger_.ask(ledger::abort_request(guest, move));
  }
  co_return record;
}

// Whether the record of that instance has been deleted, and its last move never handed it over. The
// name may be another domain's by now, or this host may have taken this one up anew.
Task<bool> DomainReconciler::has_never_left(const guest::LocalGuest& held, const Record& record) {
  if (!record) co_return false;
  if (record->stayed_on() == self_.host) co_return true;
  const std::string& uuid = held.definition().libvirt().uuid();
  const proto::DomainNote* note = notes_.find(uuid);
  if (note == nullptr || note->instance() != held.instance() || record->first_instance() == 0 ||
      record->first_instance() == note->first_instance() ||
      (record->owner() != self_.host && record->definition().libvirt().uuid() == uuid)) {
    co_return false;
  }
  // That record is of this very domain, and a new store does not know its move.
  if (record->state() == proto::GuestRecord::FOUND && record->definition().libvirt().uuid() == uuid)
    co_return true;
  proto::ChangeGuest question = ledger::abort_request(held.name(), MoveId{guests_.last_move(held)});
  question.mutable_abort()->set_first_instance(note->first_instance());
  const Record answer = co_await ledger_.ask(std::move(question));
  co_return answer && answer->stayed_on() == self_.host;
}

Task<bool> DomainReconciler::take_back_if_held(proto::GuestDefinition definition,
                                               InstanceId instance) {
  const Path directory = guests_.directory_of(instance);
  const auto is_held = [&](DomainHost& host) {
    return host.is_held(definition.libvirt(), directory);
  };
  if (!co_await libvirt_.peek(is_held)) co_return false;
  spdlog::warn("found the paused copy of a move, which run_dir no longer had: guest={}",
               definition.name());
  co_await guests_.create(definition, instance, guest::Start::kFound);
  co_return true;
}

// The source gives up its copy and its definition on this host's word. So if the note of the
// arrival has been lost, it is written again, and says no more than can still be known.
Task<> DomainReconciler::find_arrival(const proto::GuestRecord& record) {
  const proto::LibvirtDomain& domain = record.definition().libvirt();
  const InstanceId instance{record.instance()};
  const Path directory = guests_.directory_of(instance);
  const bool is_here = guests_.domain(domain.uuid()) != nullptr ||
                       co_await take_back_if_held(record.definition(), instance);
  move::ArrivalNote arrival(directory, record.definition().name(), instance);
  const proto::DomainNote* note = notes_.find(domain.uuid());
  const bool is_defined = note != nullptr && note->instance() == instance;
  if (arrival.stage() || is_defined || record.state() != proto::GuestRecord::RUNNING) co_return;
  if (!is_here) {
    const auto found =
        co_await libvirt_.run([&](DomainHost& host) { return host.describe(domain.uuid()); });
    if (found && found->in_transit)
      throw Error(Error::kUnknown, "libvirt is still starting, ending or migrating it");
    // It has been resumed. Were it taken up as a new domain, it would stay a transient one.
    if (found) co_await guests_.create(record.definition(), instance, guest::Start::kFound);
  }
  const bool never_ran = co_await libvirt_.peek(
      [&](DomainHost& host) { return host.is_unfinished(domain, directory); });
  arrival.write(never_ran ? Stage::kNeverRan : Stage::kMayHaveRun);
}

// An arriving copy may have ended while no daemon was here. Its note is needed only while the
// ledger has, or may come to have, that instance for the guest.
void DomainReconciler::forget_left_arrivals(const std::string& guest, const Record& record) {
  std::erase_if(left_arrivals_, [&](const auto& entry) {
    const auto& [uuid, its_guest] = entry;
    if (its_guest != guest) return false;
    const uint64_t instance = notes_.arrival(uuid);
    // A later move, of another guest with that UUID, may have replaced the note.
    if (instance == 0 || notes_.arrivals()[uuid] != guest) return true;
    if (guests_.domain(uuid) && guests_.domain(uuid)->instance() == instance) return false;
    if (record && (record->instance() == instance ||
                   (record->has_move() && record->move().destination() == self_.host))) {
      return false;
    }
    notes_.set_arrival(uuid, 0);
    return true;
  });
}

// For a domain whose arrival the ledger awaits. If it has never run and cannot, this ends it and
// returns why, which may be an empty text. Otherwise `arrival` says what else is known.
Task<std::optional<std::string>> DomainReconciler::end_if_never_ran(
    const proto::GuestRecord& record, std::shared_ptr<guest::LocalGuest> own,
    move::ArrivalNote& arrival) {
  const std::string& uuid = record.definition().libvirt().uuid();
  const auto may_have_run = [&] { return notes_.was_resumable(uuid, record.instance()); };
  if (!own) {
    if (arrival.stage() == Stage::kNeverRan && may_have_run()) {
      // The hook may yet say otherwise. It has had its turn once libvirt has seen the domain end.
      const auto listed = co_await libvirt_.run([](DomainHost& host) { return host.list(); });
      const auto is_it = [&](const auto& domain) { return domain.uuid == uuid && domain.active; };
      const auto found = co_await libvirt_.run([&](DomainHost& host) {
        return std::ranges::any_of(listed, is_it) ? host.describe(uuid) : std::nullopt;
      });
      if (found && found->in_transit)
        throw Error(Error::kUnknown, "libvirt has not yet seen its QEMU end");
      if (may_have_run()) arrival.write(Stage::kMayHaveRun);
    }
    if (arrival.stage() != Stage::kNeverRan && arrival.stage() != Stage::kRefused)
      co_return std::nullopt;
    co_return "";
  }
  if (!arrival.stage() || arrival.stage() == Stage::kStarted) co_return std::nullopt;

  guest::Vmm& vmm = own->vmm();
  std::string refusal;
  // libvirt ends a domain that is still arriving when its daemon has gone.
  if (arrival.stage() == Stage::kNeverRan &&
      co_await blocking().run([&] { return vmm.is_arriving(); })) {
    // Finish may have ended meanwhile, and others may have had their chance.
    co_await guests_.destroy(own);
    co_return co_await end_if_never_ran(record, nullptr, arrival);
  }
  const auto resume = [&] {
    arrival.write(Stage::kMayHaveRun);
    refusal = vmm.resume_arrival();
    return !refusal.empty() && vmm.is_alive() && vmm.forbid_resume();
  };
  if (!co_await blocking().run(resume, Priority::kUrgent)) co_return std::nullopt;
  // Others may have run it and suspended it again, while no daemon was here. Its memory tells.
  if (record.uncommitted().device_state_digest().size() != sizeof(page::Digest) ||
      !co_await move::matches_root(*own, record.uncommitted())) {
    throw Error(Error::kFailed, "{}; it may have run here, so its source's copy is of no use",
                refusal);
  }
  spdlog::warn("it goes back to its source: {}: guest={}", refusal, own->name());
  arrival.write(Stage::kRefused);
  co_await guests_.destroy(own);
  co_return refusal;
}

Task<Record> DomainReconciler::report_arrival(const proto::GuestRecord& record,
                                              move::ArrivalNote& arrival, Report::What what,
                                              std::string reason) {
  const Record after = co_await ledger_.ask(
      ledger::arrival_request(self_, record.definition().name(), InstanceId{record.instance()},
                              what, arrival.held(), std::move(reason)));
  arrival.remove();
  co_return after;
}

}  // namespace gangway::agent
