// The libvirts of the simulated racks, and their part in a domain's move.
#include "ledger/rules/answers.h"
#include "ledger/rules/domain_moves.h"
#include "ledger/rules/domains.h"
#include "support/simulated_racks.h"

namespace gangway {

using proto::ChangeGuest;

std::string SimulatedRacks::uuid(uint64_t number) {
  return fmt::format("00000000-0000-0000-0000-{:012x}", number);
}

Task<> SimulatedRacks::add_libvirt(std::string host) {
  hosts_.at(host).libvirt = Libvirt();
  etcd::Transaction transaction;
  ledger_.hosts.overwrite(transaction, host, record_of(host));
  co_await ledger_.etcd.transact(std::move(transaction), 60s);
}

Task<> SimulatedRacks::listen_for_settle(std::string name) {
  constexpr int kPortsOfRacks = 500;
  Host& host = awake(name);
  if (host.listener) co_return;
  const auto others =
      std::ranges::count_if(hosts_, [](auto& each) { return !!each.second.listener; });
  proto::HostRecord record = record_of(name);
  record.set_address(
      fmt::format("{}:{}", settings_.ip, settings_.first_port + kPortsOfRacks + others));
  host.listener = std::make_unique<net::Network>(*host.credentials, record.address(),
                                                 settings_.failure_timeout);
  host.listener->router().on<proto::DefineDomain>(
      net::Allow::kControl, [](auto& request, net::Call&) -> Task<proto::Done> {
        if (!request.only_check()) throw Error(Error::kFailed, "it defines nothing");
        co_return proto::Done();
      });
  host.listener->listen();
  etcd::Transaction transaction;
  ledger_.hosts.overwrite(transaction, name, record);
  co_await ledger_.etcd.transact(std::move(transaction), 60s);
}

proto::GuestDefinition& SimulatedRacks::start_domain(const std::string& host,
                                                     const std::string& name, uint64_t number,
                                                     uint64_t memory) {
  proto::Inventory::Domain& domain = libvirt(host).domains[uuid(number)];
  hosts_.at(host).has_new_domains = true;
  if (only_moves_change_domains) racks_.at(hosts_.at(host).rack).residents.push_back(name);
  domain.set_state(proto::Inventory::Domain::ACTIVE);
  proto::GuestDefinition& definition = *domain.mutable_definition();
  definition.set_name(name);
  definition.set_memory_bytes(memory_[name] = memory);
  definition.mutable_libvirt()->set_name(name);
  definition.mutable_libvirt()->set_uuid(uuid(number));
  definition.mutable_libvirt()->set_digest(1);
  return definition;
}

proto::Inventory SimulatedRacks::inventory_of(const std::string& host) const {
  proto::Inventory inventory;
  const std::optional<Libvirt>& libvirt = hosts_.at(host).libvirt;
  if (!libvirt) return inventory;
  for (const auto& [uuid, domain] : libvirt->domains) *inventory.add_domains() = domain;
  inventory.mutable_fences()->Add(libvirt->fences.begin(), libvirt->fences.end());
  if (!libvirt->nova.host().empty()) *inventory.mutable_nova() = libvirt->nova;
  inventory.set_digest(std::hash<std::string>()(inventory.SerializeAsString()) | 1);
  if (!libvirt->has_just_lost.empty())
    (*inventory.mutable_left_ms_ago())[libvirt->has_just_lost] = 0;
  return inventory;
}

Task<> SimulatedRacks::answer(proto::AskLibvirt question, std::string host,
                              proto::LibvirtAnswers& reply) {
  if (hosts_.at(host).away) co_return;
  Libvirt& own = libvirt(host);
  if (question.list_domains() && own.is_mute) co_return;
  const Time deadline = now() + question.timeout_ms() * 1ms;
  proto::LibvirtAnswer answer;
  answer.set_host(host);
  own.needs += question.needs_size();
  for (int i = 0; i < question.needs_size(); ++i) {
    const std::string& need = question.needs(i);
    while (own.hangs && now() < deadline) co_await sleep(10ms);
    if (own.lookup > 0s && need.find('/') != need.npos) co_await sleep(own.lookup);
    if (now() >= deadline) co_return;
    if (!own.lacks.empty() && need.find(own.lacks) != need.npos)
      (*answer.mutable_lacks())[i] = "has no " + own.lacks;
  }
  if (complete_answer) complete_answer(question, answer);
  if (question.list_domains()) {
    *answer.mutable_inventory() = inventory_of(host);
    ++own.lists;
  }
  ledger::sign_answer(question, record_of(host).answer_key(), answer);
  if (relay_answer) relay_answer(answer);
  if (delay_answer) co_await delay_answer(host);
  *reply.add_answers() = std::move(answer);
}

Task<> SimulatedRacks::hand_over_domain(proto::MoveOrder order, proto::Inventory::Domain domain) {
  const std::string boot_id = hosts_.at(order.destination()).boot_id;
  libvirt(order.destination()).domains[order.uuid()] = domain;
  hosts_.at(order.destination()).has_new_domains = true;
  ChangeGuest request;
  request.mutable_hand_over()->set_id(order.id());
  request.mutable_hand_over()->set_boot_id(boot_id);
  request.mutable_hand_over()->mutable_image()->set_root(std::string(32, 'r'));
  co_await change(order.destination(), order.guest(), request);
  request.mutable_checked()->set_id(order.id());
  request.mutable_checked()->set_check(proto::MoveRecord::CHECKED);
  co_await change(order.source(), order.guest(), request);
  while (hold_syncs) co_await sleep(10ms);
  request.mutable_report()->set_what(ChangeGuest::Report::RESUMED);
  request.mutable_report()->set_instance(order.id());
  request.mutable_report()->set_boot_id(boot_id);
  co_await change(order.destination(), order.guest(), request);
}

Task<> SimulatedRacks::settle(std::string host) {
  const proto::HostAssignments assignments = co_await awake(host).ledger->assignments();
  for (const auto& move : assignments.unsettled_moves()) {
    ChangeGuest request;
    request.mutable_confirm()->set_move(move.id());
    const auto record = co_await change(host, move.guest(), request);
    if (!record || hold_settling || hosts_.at(host).away) continue;
    if (record->awaits_keeper()) continue;
    if (ledger::is_award_due(record->verdict())) {
      request.mutable_confirm()->set_done_award(record->verdict().award().id());
      co_await change(host, move.guest(), request);
    }
    const ledger::Verdict verdict = ledger::verdict_of(record, host, MoveId{move.id()});
    auto& domains = libvirt(host).domains;
    const auto domain = std::ranges::find_if(domains, [&](const auto& entry) {
      return ledger::answers_to(entry.second.definition(), move.guest());
    });
    if (domain != domains.end() && verdict == ledger::Verdict::kWonShutOff &&
        !record->verdict().award().as_it_is())
      domain->second.set_state(proto::Inventory::Domain::SHUT_OFF);
    if (domain != domains.end() && verdict == ledger::Verdict::kLost) domains.erase(domain);
    std::erase_if(libvirt(host).fences, [&](auto& fence) { return fence.move() == move.id(); });
    hosts_.at(host).has_new_domains = true;
    request.mutable_settled()->set_move(move.id());
    co_await change(host, move.guest(), request);
  }
}

}  // namespace gangway
