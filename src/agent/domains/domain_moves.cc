#include "agent/domains/domain_moves.h"

#include <absl/strings/numbers.h>

#include "agent/domains/award.h"
#include "agent/domains/own_disks.h"
#include "agent/nova/nova_host.h"
#include "ledger/rules/domains.h"

namespace gangway::agent {

using guest::DomainHost;
using ledger::Verdict;

namespace {

std::string why_no_boot(uint64_t bytes) {
  return fmt::format("has no room for the {} of its next boot, which its autostart would begin",
                     format_bytes(bytes));
}

}  // namespace

Task<proto::GuestRecord> confirm_arrival(ledger::FencedLedgerClient& ledger, std::string guest,
                                         MoveId move, std::string source) {
  proto::ChangeGuest confirm = ledger::confirm_request(std::move(guest), move);
  confirm.mutable_confirm()->set_has_begun(true);
  auto record = co_await ledger.ask(confirm);
  if (!record || !record->has_move() || record->move().id() != move ||
      record->move().destination() != ledger.self().host || record->owner() != source) {
    throw Error(Error::kDenied, "the ledger has no such move from {} to here", source);
  }
  co_return std::move(*record);
}

Task<Inventory::Claim> DomainMoves::claim_unfenced(std::string guest, std::string uuid) {
  co_await try_await(settle_files(guest));
  if (parts_.files.find(uuid) != nullptr)
    throw Error(Error::kConflict, "{} has not yet settled the domain's last move", self_.host);
  co_return co_await parts_.inventory.claim(uuid);
}

Task<> DomainMoves::fence(proto::MoveFile file) {
  // A tool that manages /etc/libvirt may have removed the hook.
  co_await parts_.libvirt.run([](DomainHost& host) { host.install_hook(); });
  file.mutable_guest()->mutable_libvirt()->clear_needs();
  co_await parts_.files.write(file);
  if (file.source() != self_.host || !file.saved().autostart()) co_return;
  co_await parts_.libvirt.peek(
      [&](DomainHost& host) { host.park_autostart(file.guest().libvirt()); });
}

// ---- The source

Task<DomainMoves::Leaving> DomainMoves::prepare_to_leave(proto::MoveOrder order, bool is_shut_off) {
  Leaving leaving;
  leaving.claim = co_await claim_unfenced(order.guest(), order.uuid());
  const auto describe = is_shut_off ? &Inventory::describe_shut_off : &Inventory::describe_to_leave;
  leaving.found = co_await (parts_.inventory.*describe)(order.uuid());
  proto::GuestDefinition& definition = leaving.found.definition;
  if (!ledger::answers_to(definition, order.guest()))
    throw Error(Error::kNotFound, "the domain has another name now");
  definition.set_name(order.guest());
  if (ledger::has_driver(definition))
    leaving.nova = co_await parts_.nova->prepare_to_leave(order, leaving.found.saved);
  co_await parts_.libvirt.run(
      [&](DomainHost& host) { host.prepare_to_leave(order.uuid(), leaving.found.saved); });
  co_return leaving;
}

Task<std::string> DomainMoves::fence_source(const proto::MoveOrder& order, const Leaving& leaving,
                                            InstanceId instance) {
  const auto& [definition, saved, stamp, boot_disks] = leaving.found;
  if (std::string reason = ledger::why_it_must_stay(definition); !reason.empty()) co_return reason;
  if (leaving.nova && leaving.nova->fault) throw Error(*leaving.nova->fault);
  // It may have a new disk, say, that the destination cannot reach.
  if (definition.libvirt().digest() != order.domain_digest())
    throw Error(Error::kConflict, "the domain has changed since its destination was chosen");
  proto::MoveFile file;
  file.set_move(order.id());
  *file.mutable_guest() = definition;
  file.set_instance(instance);
  file.set_source(self_.host);
  file.set_destination(order.destination());
  file.set_drain(order.gang());
  file.set_boot_id(self_.boot_id);
  file.mutable_saved()->set_autostart(saved.autostart());
  file.mutable_saved()->set_autostart_once(saved.autostart_once());
  file.set_stamp(stamp.definition);
  if (const auto error = co_await try_await(fence(file))) {
    if (error->kind() == Error::kUnknown) throw Error(*error);
    co_return fmt::format("its host cannot keep libvirt from starting it: {}", error->what());
  }
  co_return co_await parts_.hooks.before_move(std::move(file));
}

Task<> DomainMoves::check_unchanged(const Leaving& leaving) {
  const auto look = [&](DomainHost& host) {
    return host.stamp_of(leaving.found.definition.libvirt());
  };
  const DomainHost::Stamp stamp = co_await parts_.libvirt.peek(look, Priority::kUrgent);
  if (stamp != leaving.found.stamp)
    throw Error(Error::kConflict, "its definition was changed during its move");
}

// ---- The destination

// Another host wrote the record, so its UUID does not show that a definition which is here already
// is that guest's.
Task<Inventory::Claim> DomainMoves::prepare_to_arrive(const proto::GuestRecord& record) {
  const proto::LibvirtDomain& domain = record.definition().libvirt();
  auto claim = co_await claim_unfenced(record.definition().name(), domain.uuid());
  const Path directory = parts_.guests.directory_of(instance_made_by(MoveId{record.move().id()}));
  const DomainHost::Displaced displaced = co_await parts_.libvirt.run([&](DomainHost& host) {
    host.remove_placeholders(domain.uuid());
    // A list of all domains would wait for each that libvirt is starting.
    for (const std::string& unmet :
         host.check_needs({"vacant " + domain.uuid(),
                           fmt::format("name {} {}", domain.uuid(), domain.name())})) {
      if (!unmet.empty()) throw Error(Error::kConflict, "{} {}", self_.host, unmet);
    }
    const DomainHost::State own = host.state_of(domain, directory);
    if (own.motion != DomainHost::Motion::kShutOff)
      throw Error(Error::kConflict, "{} already has a domain {}", self_.host, domain.name());
    // The need `vacant` is met only if `replace-definitions` allows this.
    return own.is_defined ? host.displace(domain.uuid()) : DomainHost::Displaced();
  });
  if (!displaced.kept.empty()) {
    claim = std::make_shared<std::array<Inventory::Claim, 2>>(std::array{claim, displaced.hold});
    parts_.notices.add(record.definition().name(), "redefined",
                       "it is coming here. Unless it arrives with its own definition, this host's "
                       "earlier one is put back; that is in " +
                           displaced.kept);
  }
  co_await parts_.guests.adopt_rest(domain.uuid());
  if (const auto earlier = parts_.guests.domain(domain.uuid())) {
    if (earlier->vmm().is_alive())
      throw Error(Error::kConflict, "the destination already has an instance of that guest");
    co_await parts_.guests.forget(earlier);
  }
  if (domain.manager() == ledger::kNova && parts_.nova != nullptr) {
    const auto prepared = co_await parts_.nova->prepare_to_arrive(domain.uuid());
    claim = std::make_shared<std::array<Inventory::Claim, 2>>(std::array{claim, prepared});
  }
  co_return claim;
}

Task<proto::MoveFile> DomainMoves::file_from(const proto::GuestRecord& record) {
  const proto::MoveRecord& handed_over = record.uncommitted().move();
  proto::MoveFile file;
  file.set_move(record.has_move() ? record.move().id() : handed_over.id());
  *file.mutable_guest() = record.definition();
  file.set_source(record.has_move() ? record.owner() : handed_over.source());
  file.set_destination(record.has_move() ? record.move().destination() : record.owner());
  file.set_drain(record.has_move() ? record.move().gang() : handed_over.gang());
  file.set_boot_id(record.owner() == self_.host ? record.boot_id() : self_.boot_id);
  const uint64_t at_source =
      record.has_move() ? record.instance() : record.uncommitted().source_instance();
  file.set_instance(file.source() == self_.host ? at_source : file.move());
  file.mutable_guest()->mutable_libvirt()->set_sender(file.source());
  *file.mutable_saved() = co_await parts_.ledger.unfenced().saved_domain(file.guest().name());
  // Or it would arrive as a transient domain, and its source would undefine it.
  if (file.saved().xml().empty())
    throw Error(Error::kFailed, "the store's copy of its definition is missing or unreadable");
  co_return file;
}

Task<std::function<void()>> DomainMoves::fence_destination(proto::MoveFile file) {
  co_await fence(file);
  const proto::LibvirtDomain& domain = file.guest().libvirt();
  std::function<void()> check_headers;
  const uint64_t stamp = co_await parts_.libvirt.run([&](DomainHost& host) {
    check_headers = host.define_arrival(file);
    return host.stamp_of(domain).definition;
  });
  co_await parts_.files.set_stamp(domain.uuid(), stamp);
  co_await check_size_of_next_boot(file);
  co_return check_headers;
}

// Another host has chosen that size, and an autostart would not look at the room.
Task<> DomainMoves::check_size_of_next_boot(const proto::MoveFile& file) {
  if (!file.saved().autostart() && !file.saved().autostart_once()) co_return;
  const uint64_t bytes = co_await parts_.libvirt.run(
      [&](DomainHost& host) { return host.memory_of_next_boot(file.guest().libvirt().uuid()); });
  if (bytes > file.guest().memory_bytes() + parts_.guests.room())
    throw Error(Error::kNoRoom, "{} {}", self_.host, why_no_boot(bytes));
}

std::string DomainMoves::why_unmet(std::string_view need) const {
  uint64_t bytes = 0;
  const bool is_of_boot =
      need.starts_with("boot ") && absl::SimpleAtoi(std::string(need.substr(5)), &bytes);
  return is_of_boot && bytes > parts_.guests.room() ? why_no_boot(bytes) : "";
}

Task<> DomainMoves::remove_placeholder(std::string uuid) {
  co_await parts_.libvirt.run([&](DomainHost& host) { host.remove_placeholders(uuid); });
}

Task<> DomainMoves::end_unfenced_arrival(std::shared_ptr<guest::LocalGuest> adopted) {
  const proto::LibvirtDomain& domain = adopted->definition().libvirt();
  const Path directory = parts_.guests.directory_of(adopted->instance());
  const auto end = [&](DomainHost& host) { host.end_arrival(domain, directory); };
  while (adopted->vmm().is_alive() && parts_.files.find(domain.uuid()) == nullptr &&
         co_await try_await(parts_.libvirt.run(end))) {
    co_await sleep(1s);
  }
}

Task<> DomainMoves::keep_restoring_displaced() {
  constexpr Duration kInterval = 5s;
  const auto restore = [](DomainHost& host) { host.restore_displaced(""); };
  for (;; co_await sleep(kInterval)) co_await try_await(parts_.libvirt.run(restore));
}

// ---- A domain that is shut off

Task<proto::GuestDefinition> DomainMoves::describe_shut_off(std::string uuid) {
  // Its disks may have other names just now.
  if (const auto* file = parts_.files.find(uuid); file && file->guest().libvirt().has_local_disks())
    throw Error(Error::kConflict, "{} has not yet settled the domain's last move", self_.host);
  co_return (co_await parts_.inventory.describe_shut_off(std::move(uuid))).definition;
}

Task<proto::DomainFiles> DomainMoves::read_files(std::string uuid) {
  co_return co_await parts_.libvirt.run([&](DomainHost& host) { return host.read_files(uuid); });
}

Task<DomainHost::DefinitionLock> DomainMoves::lock_unchanged(const Leaving& leaving) {
  const auto begin = [&](DomainHost& host) {
    return host.lock_definition(leaving.found.definition.libvirt().uuid());
  };
  DomainHost::DefinitionLock lock;
  const auto error = co_await try_await(parts_.libvirt.run(begin), lock);
  co_await check_unchanged(leaving);  // a change explains that error, too
  if (error) throw Error(*error);
  co_return lock;
}

Task<> DomainMoves::check_same_local_files(const Leaving& leaving) {
  const proto::LibvirtDomain& before = leaving.found.definition.libvirt();
  if (before.local_files().empty()) co_return;
  co_await check_unchanged(leaving);
  const auto found = co_await parts_.libvirt.run([&](DomainHost& host) {
    return before.is_shut_off() ? host.describe_shut_off(before.uuid())
                                : host.describe(before.uuid());
  });
  if (!found) throw Error(Error::kNotFound, "it has been started or stopped during its move");
  const proto::LibvirtDomain& latest = found->definition.libvirt();
  if (!latest.obstacle().empty()) throw Error(Error::kInvalid, "{}", latest.obstacle());
  constexpr auto kPath = &proto::LibvirtDomain::LocalFile::path;
  if (!std::ranges::equal(before.local_files(), latest.local_files(), {}, kPath, kPath))
    throw Error(Error::kConflict, "its disks were changed during its move");
}

Task<> DomainMoves::define_shut_off(proto::MoveFile file, proto::DomainFiles files) {
  const uint64_t stamp = co_await parts_.libvirt.run([&](DomainHost& host) {
    host.define_shut_off(file, files);
    return host.stamp_of(file.guest().libvirt()).definition;
  });
  co_await parts_.files.set_stamp(file.guest().libvirt().uuid(), stamp);
  co_await check_size_of_next_boot(file);
}

Task<> DomainMoves::check_still_defined(const proto::GuestRecord& record) {
  const Path directory = parts_.guests.directory_of(instance_made_by(MoveId{record.move().id()}));
  const DomainHost::State state = co_await parts_.libvirt.run(
      [&](DomainHost& host) { return host.state_of(record.definition().libvirt(), directory); });
  if (!state.is_defined)
    throw Error(Error::kConflict, "somebody undefined it on {} during its move", self_.host);
}

// ---- Both

std::set<std::string> DomainMoves::fenced_guests() const {
  std::set<std::string> guests;
  for (const auto& [uuid, file] : parts_.files.all()) guests.insert(file.guest().name());
  return guests;
}

bool DomainMoves::has_file_of(uint64_t move) const {
  return std::ranges::any_of(parts_.files.all(),
                             [&](const auto& each) { return each.second.move() == move; });
}

std::set<std::string> DomainMoves::stopped_guests() const {
  using enum DomainHost::Motion;
  std::set<std::string> guests;
  for (const auto& [uuid, file] : parts_.files.all()) {
    if (!parts_.guests.domain(uuid) && parts_.inventory.motion_of(uuid) != kRuns)
      guests.insert(uuid);
  }
  return guests;
}

Task<bool> DomainMoves::settle_files(std::string guest) {
  std::erase_if(parts_.locks, [&](auto& each) { return parts_.files.find(each.first) == nullptr; });
  bool is_settled = true;
  for (const auto& [uuid, file] : std::map(parts_.files.all())) {
    if (file.guest().name() != guest) continue;
    Settler settler(parts_, file);
    bool is_gone = false;
    const auto error = co_await try_await(settler.settle(), is_gone);
    if (error && error->kind() == Error::kCorrupt) {
      co_await parts_.files.read_again(uuid);
      if (parts_.files.find(uuid) == nullptr) continue;
    }
    if (error) throw Error(*error);
    const auto restore = [&only = uuid](DomainHost& host) { host.restore_displaced(only); };
    if (is_gone && file.source() != self_.host) co_await try_await(parts_.libvirt.run(restore));
    is_settled &= is_gone;
  }
  co_return is_settled;
}

Task<bool> DomainMoves::settle_others(std::string guest,
                                      const proto::HostAssignments& assignments) {
  std::set<uint64_t> moves;
  for (const auto& move : assignments.unsettled_moves()) {
    if (move.guest() == guest) moves.insert(move.id());
  }
  for (const proto::GuestRecord& record : assignments.guests()) {
    if (record.definition().has_libvirt() && record.definition().name() == guest)
      moves.insert(record.first_instance());
  }
  // A verdict of the upgrade may know neither the name nor the UUID in its file.
  for (const auto& [uuid, file] : parts_.files.all()) moves.erase(file.move());
  for (const uint64_t move : moves) {
    const auto record = co_await parts_.ledger.confirm(guest, MoveId{move});
    // A file that cannot be read may be this move's, and the verdict must outlast it.
    if (record && parts_.files.find(record->definition().libvirt().uuid()) == nullptr)
      co_await end_move_without_file(*record);
  }
  co_return co_await settle_files(guest);
}

// The move ended before its file was written, or the file has been removed.
Task<> DomainMoves::end_move_without_file(proto::GuestRecord record) {
  const std::string& guest = record.definition().name();
  const MoveId move{record.first_instance()};
  const Verdict verdict = ledger::verdict_of(record, self_.host, move);
  const bool is_owner = record.owner() == self_.host;
  if (ledger::is_keeper_fenced(record.verdict()))
    co_return co_await fence_for_award(parts_, record);
  // A destination may yet be asked to begin.
  if (verdict == Verdict::kUnknown || (verdict == Verdict::kOpen && !is_owner)) co_return;
  const proto::LibvirtDomain& domain = record.definition().libvirt();
  if (verdict == Verdict::kOpen || verdict == Verdict::kHandedOver) {
    const Path directory = parts_.guests.directory_of(
        InstanceId{is_owner ? record.instance() : record.uncommitted().source_instance()});
    const DomainHost::State state = co_await parts_.libvirt.run(
        [&](DomainHost& host) { return host.state_of(domain, directory); });
    // The file had been written by then. The record still has all that is needed for another.
    const bool is_here = state.is_defined || state.motion != DomainHost::Motion::kShutOff;
    if (verdict == Verdict::kOpen ? state.is_held : is_here)
      co_return co_await fence(co_await file_from(record));
  } else {
    if (is_owner) co_await claim_disks(parts_, move, domain, /*must_be_here=*/false);
    co_await parts_.libvirt.run([&](DomainHost& host) {
      // The ledger does not tell a loser the UUID.
      is_owner ? host.unpark_autostart(domain) : host.remove_placeholders("");
    });
  }
  proto::ChangeGuest change = ledger::settled_request(guest, move);
  if (verdict == Verdict::kOpen) {
    change = ledger::abort_request(guest, move,
                                   self_.host + " was no longer running its end of the move");
  } else if (verdict == Verdict::kHandedOver && !is_owner) {
    change = ledger::checked_request(guest, move, proto::MoveRecord::SKIPPED);
  } else if (verdict == Verdict::kHandedOver) {
    change = ledger::report_request(self_, guest, instance_made_by(move),
                                    proto::ChangeGuest::Report::GIVEN_BACK);
  }
  const auto after = co_await parts_.ledger.ask(std::move(change));
  if (after && after->decided_move() == move)
    co_await parts_.ledger.ask(ledger::settled_request(guest, move));
}

}  // namespace gangway::agent
