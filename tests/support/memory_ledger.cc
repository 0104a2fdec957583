#include "support/memory_ledger.h"

#include <algorithm>

#include "ledger/vault_keys.h"

namespace gangway {

using net::Identity;

MemoryLedger::MemoryLedger(net::Router& router) {
  const auto route = [&]<typename Request, typename Reply>(
                         Reply (MemoryLedger::*handler)(const Request&, const Identity&)) {
    router.on<Request>(net::Allow::kHosts,
                       [this, handler](const Request& request, net::Call& call) -> Task<Reply> {
                         co_return (this->*handler)(request, call.caller());
                       });
  };
  route(&MemoryLedger::change);
  route(&MemoryLedger::account);
  route(&MemoryLedger::enrol);
  route(&MemoryLedger::check_in);
  route(&MemoryLedger::duties);
  route(&MemoryLedger::gang_access);
  route(&MemoryLedger::vault_key);
  route(&MemoryLedger::contest);
}

void MemoryLedger::write(const std::string& guest, const ledger::Effect& effect) {
  if (effect.guest) guests[guest] = *effect.guest;
  if (effect.remove) guests.erase(guest);
  if (effect.move) GANGWAY_CHECK(moves.emplace(effect.move->id(), *effect.move).second);
}

proto::GuestReply MemoryLedger::change(const proto::ChangeGuest& request, const Identity& caller) {
  if (before_change) before_change(request);
  proto::GuestReply reply;
  const ledger::Circumstances circumstances{
      .caller = caller.name,
      .caller_boot_id = hosts[caller.name].boot_id(),
      .move_decided =
          moves.contains(request.has_open() ? request.open().id() : request.abort().id()),
      .drain_running = open_gangs.contains(request.open().gang()),
      .caller_rack = caller.rack,
      .rack_key = rack_key(request.hand_over().image().gang(), caller.rack)};
  if (!guests.contains(request.guest())) {
    if (const auto left = ledger::remains(request, circumstances)) *reply.mutable_record() = *left;
    return reply;
  }
  const ledger::Effect effect = ledger::apply(guests[request.guest()], request, circumstances);
  write(request.guest(), effect);
  if (!effect.remove) *reply.mutable_record() = guests[request.guest()];
  return reply;
}

proto::Done MemoryLedger::account(const proto::AccountForMove& request, const Identity&) {
  if (moves.contains(request.id())) *moves[request.id()].mutable_account() = request.account();
  return {};
}

proto::Registration MemoryLedger::enrol(const proto::RegisterHost& request,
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

proto::Duties MemoryLedger::duties(const proto::ListDuties&, const Identity& caller) {
  proto::Duties reply;
  for (const auto& [name, guest] : guests) {
    if (std::ranges::count(ledger::parties(guest), caller.name) != 0) *reply.add_guests() = guest;
  }
  for (const auto& [name, host] : hosts) *reply.add_hosts() = host;
  for (const std::string& gang : open_gangs) reply.add_open_gangs(gang);
  if (alter_duties) alter_duties(reply);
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
    for (const auto& [guest_name, guest] : guests)
      ledger::permit_fetches(guest, request.gang(), host);
  }
  return reply;
}

std::string MemoryLedger::rack_key(const std::string& gang, const std::string& rack) {
  return ledger::derive_rack_key("the key of " + gang, rack);
}

proto::VaultKey MemoryLedger::vault_key(const proto::GetVaultKey& request, const Identity& caller) {
  if (denied_keys.contains(caller.name)) throw Error(Error::kUnknown, "the store is away");
  proto::VaultKey reply;
  reply.set_rack_key(rack_key(request.gang(), caller.rack));
  return reply;
}

proto::Lead MemoryLedger::contest(const proto::ContestLead& request, const Identity& caller) {
  proto::Lead& lead = leads[request.rack().empty() ? caller.rack : request.rack()];
  if (request.action() == proto::ContestLead::LOOK || request.term() != lead.term()) return lead;
  if (request.action() == proto::ContestLead::TAKE) {
    lead.set_term(lead.term() + 1);
    lead.mutable_record()->set_host(caller.name);
    lead.mutable_record()->set_address(request.address());
  }
  int64_t& challenge = challenges[caller.rack];
  const bool challenging = request.action() == proto::ContestLead::CHALLENGE;
  if (challenging && challenge == 0) challenge = ++last_challenge_;
  proto::Lead reply = lead;
  reply.set_challenge(challenging ? challenge : std::exchange(challenge, 0));
  return reply;
}

}  // namespace gangway
