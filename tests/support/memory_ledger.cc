#include "support/memory_ledger.h"

#include <algorithm>

#include "base/lists.h"
#include "ledger/rules/fetches.h"
#include "ledger/rules/proofs.h"
#include "ledger/rules/vault_keys.h"

namespace gangway {

using net::Identity;

namespace {

proto::DrainRecord drain_of(const std::string& gang) {
  proto::DrainRecord drain;
  drain.set_order_key("the order key of " + gang);
  return drain;
}

std::string ticket_key(const std::string& gang, const std::string& destination) {
  return ledger::derive_ticket_key(drain_of(gang), destination);
}

}  // namespace

MemoryLedger::MemoryLedger(net::Router& router) {
  const auto route = [&]<typename Request, typename Reply>(
                         Reply (MemoryLedger::*handler)(const Request&, const Identity&)) {
    router.on<Request>(net::Allow::kHosts,
                       [this, handler](const Request& request, net::Call& call) -> Task<Reply> {
                         co_return (this->*handler)(request, call.caller());
                       });
  };
  route(&MemoryLedger::change);
  route(&MemoryLedger::record_stats);
  route(&MemoryLedger::register_host);
  route(&MemoryLedger::check_in);
  route(&MemoryLedger::assignments);
  route(&MemoryLedger::gang_access);
  route(&MemoryLedger::staging_access);
  route(&MemoryLedger::vault_key);
  route(&MemoryLedger::elect_leader);
}

void MemoryLedger::write(const std::string& guest, const ledger::Effect& effect) {
  if (effect.guest) guests[guest] = *effect.guest;
  if (effect.remove) guests.erase(guest);
  if (effect.move) GANGWAY_CHECK(moves.emplace(effect.move->id(), *effect.move).second);
  if (effect.move && effect.guest) images_at_end[effect.move->id()] = effect.guest->image();
}

proto::GuestReply MemoryLedger::change(const proto::ChangeGuest& request, const Identity& caller) {
  if (unheard.contains(caller.name)) throw Error(Error::kUnknown, "the store is unreachable");
  if (before_change) before_change(request);
  proto::GuestReply reply;
  const ledger::RequestContext context{
      .caller = caller.name,
      .caller_boot_id = hosts[caller.name].boot_id(),
      .move_decided =
          moves.contains(request.has_open() ? request.open().id() : request.abort().id()),
      .drain_running = open_gangs.contains(request.open().gang()),
      .caller_rack = caller.rack,
      .rack_key = rack_key(request.hand_over().image().gang(), caller.rack)};
  if (!guests.contains(request.guest()) ||
      ledger::is_about_namesake(request, guests[request.guest()])) {
    if (const auto left = ledger::deleted_record(request, context)) *reply.mutable_record() = *left;
    return reply;
  }
  const ledger::Effect effect = ledger::apply(guests[request.guest()], request, context);
  write(request.guest(), effect);
  if (!effect.remove) *reply.mutable_record() = guests[request.guest()];
  if (request.has_open() && reply.record().has_move()) {
    proto::OpenedMove& move = *reply.mutable_record()->mutable_move();
    move.set_ticket_key(ticket_key(move.gang(), move.destination()));
  }
  return reply;
}

proto::Done MemoryLedger::record_stats(const proto::ReportMoveStats& request, const Identity&) {
  if (moves.contains(request.id()) && request.has_stats())
    *moves[request.id()].mutable_stats() = request.stats();
  return {};
}

proto::Registration MemoryLedger::register_host(const proto::RegisterHost& request,
                                                const Identity& caller) {
  proto::Registration reply;
  *reply.mutable_host() = hosts[caller.name] = request.host();
  return reply;
}

proto::Registration MemoryLedger::check_in(const proto::CheckIn&, const Identity& caller) {
  proto::Registration reply;
  *reply.mutable_host() = hosts[caller.name];
  return reply;
}

proto::HostAssignments MemoryLedger::assignments(const proto::ListAssignments&,
                                                 const Identity& caller) {
  proto::HostAssignments reply;
  for (const auto& [name, guest] : guests) {
    if (std::ranges::count(ledger::hosts_named_by(guest), caller.name) != 0)
      *reply.add_guests() = guest;
  }
  for (const auto& [name, host] : hosts) *reply.add_hosts() = host;
  for (const std::string& gang : open_gangs) {
    reply.add_open_gangs(gang);
    const auto key_of = [&](const std::string& host) { return ticket_key(gang, host); };
    for (const auto& [name, guest] : guests)
      ledger::list_off_rack_copies(guest, gang, caller.name, key_of, reply);
  }
  if (alter_assignments) alter_assignments(reply);
  return reply;
}

proto::GangAccess MemoryLedger::gang_access(const proto::CheckGang& request,
                                            const Identity& caller) {
  proto::GangAccess reply;
  if (!open_gangs.contains(request.gang())) return reply;
  *reply.mutable_gang() = gangs.at(request.gang());
  for (const auto& [name, record] : hosts) {
    if (record.rack() != caller.rack) continue;
    proto::GangAccess::Host& host = *reply.add_hosts();
    host.set_name(name);
    host.set_address(record.address());
    host.set_cordoned(cordoned.contains(name));
    for (const auto& [guest_name, guest] : guests)
      ledger::permit_fetches(guest, request.gang(), host);
    for (const auto& [id, move] : moves) {
      if (move.gang() == request.gang() && move.destination() == name)
        host.set_is_destination(true);
      if (guests.contains(move.guest()))
        ledger::permit_fetches(guests.at(move.guest()).definition(), move, request.gang(), host);
    }
    for (const auto& [guest_name, guest] : staged) {
      if (guest.destination() != name) continue;
      host.set_is_destination(true);
      host.add_dedup_domains(guest.dedup_domain());
    }
    if (name != caller.name) host.set_ticket_key(ticket_key(request.gang(), name));
  }
  const auto tell = [&](const std::string& domain) {
    ledger::tell_tenant_secret(drain_of(request.gang()), domain, *reply.mutable_gang());
  };
  for (const auto& [name, guest] : guests) {
    if (has(ledger::hosts_named_by(guest), caller.name))
      tell(ledger::dedup_domain_of(guest.definition()));
  }
  for (const auto& [name, guest] : staged) {
    if (guest.destination() == caller.name) tell(guest.dedup_domain());
  }
  return reply;
}

proto::StagingAccess MemoryLedger::staging_access(const proto::CheckStaging& request,
                                                  const Identity& /*caller*/) {
  proto::StagingAccess reply;
  *reply.mutable_gang() = gangs.at(request.gang());
  *reply.mutable_guest() = staged.at(request.guest());
  *reply.mutable_destination() = hosts.at(reply.guest().destination());
  ledger::tell_tenant_secret(drain_of(request.gang()), reply.guest().dedup_domain(),
                             *reply.mutable_gang());
  reply.set_ticket_key(ticket_key(request.gang(), reply.guest().destination()));
  return reply;
}

std::string MemoryLedger::rack_key(const std::string& gang, const std::string& rack) {
  return ledger::derive_rack_key("the key of " + gang, rack);
}

proto::VaultKey MemoryLedger::vault_key(const proto::GetVaultKey& request, const Identity& caller) {
  if (denied_keys.contains(caller.name)) throw Error(Error::kUnknown, "the store is unreachable");
  proto::VaultKey reply;
  reply.set_rack_key(rack_key(request.gang(), caller.rack));
  return reply;
}

proto::Leader MemoryLedger::elect_leader(const proto::ElectLeader& request,
                                         const Identity& caller) {
  proto::Leader& leader = leaders[request.rack().empty() ? caller.rack : request.rack()];
  if (request.action() == proto::ElectLeader::LOOK && cached_leader) return *cached_leader;
  if (request.action() == proto::ElectLeader::LOOK || request.term() != leader.term())
    return leader;
  if (request.action() == proto::ElectLeader::TAKE) {
    leader.set_term(leader.term() + 1);
    leader.mutable_record()->set_host(caller.name);
    leader.mutable_record()->set_address(request.address());
  }
  int64_t& takeover_notice = takeover_notices[caller.rack];
  const bool challenging = request.action() == proto::ElectLeader::GIVE_NOTICE;
  if (challenging && takeover_notice == 0) takeover_notice = ++last_takeover_notice_;
  proto::Leader reply = leader;
  if (!holds.contains(caller.rack)) holds[caller.rack].set_is_complete(true);
  if (request.action() == proto::ElectLeader::TAKE) *reply.mutable_holds() = holds[caller.rack];
  if (request.has_holds() && stores_holds)
    *reply.mutable_holds() = holds[caller.rack] = request.holds();
  reply.set_takeover_notice(challenging ? takeover_notice : std::exchange(takeover_notice, 0));
  return reply;
}

}  // namespace gangway
