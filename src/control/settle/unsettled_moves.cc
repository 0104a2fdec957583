#include "control/settle/unsettled_moves.h"

#include "control/recover/domain_troubles.h"
#include "ledger/rules/domain_moves.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/uncommitted.h"

namespace gangway::control {
namespace {

bool is_under_way(const Records& records, uint64_t move) {
  const auto has_it = [&](const std::string& name) {
    return ledger::is_record_of(*records.guest(name), move);
  };
  return std::ranges::any_of(records.moving(), has_it) ||
         std::ranges::any_of(records.uncommitted(), has_it);
}

std::optional<UnsettledMove> if_unknown(const ClusterView& cluster, const std::string& host,
                                        const Listing& listing,
                                        const proto::Inventory::Fence& fence) {
  if (fence.move() == 0 || !is_unknown_to_store(cluster, host, fence)) return {};
  auto [move, revision] =
      value_at(cluster.ledger.moves.readable(), ledger::move_name(fence.move()));
  // The host may have made the file up, with the id of another guest's move.
  if ((move.id() != 0 && move.guest() != fence.guest()) ||
      is_under_way(cluster.records, fence.move()))
    return {};
  if (!move.has_domain()) {
    move.set_id(fence.move());
    move.set_guest(fence.guest());
    move.set_source(fence.source());
    move.set_destination(fence.destination());
    move.set_decided_unix_ms(unix_ms());
    proto::GuestDefinition& domain = *move.mutable_domain()->mutable_definition();
    domain.set_name(fence.guest());
    domain.mutable_libvirt()->set_uuid(fence.uuid());
    domain.mutable_libvirt()->set_name(value_at(listing.domains, fence.uuid()).name);
  }
  if (move.domain().definition().libvirt().uuid() != fence.uuid()) return {};
  return UnsettledMove{UnsettledMove::Kind::kUnknown, std::move(move), revision};
}

const proto::MoveRecord* last_move(const ledger::Ledger& ledger, const auto& is_meant) {
  const proto::MoveRecord* last = nullptr;
  for (const auto& [name, stored] : ledger.moves.readable()) {
    const proto::MoveRecord& move = stored.record;
    if (!move.has_domain() || !is_meant(move.domain().definition())) continue;
    if (last == nullptr || last->decided_unix_ms() < move.decided_unix_ms()) last = &move;
  }
  return last;
}

}  // namespace

// A name may have passed to another domain. One in trouble comes first, since it needs settling.
std::string uuid_to_settle(const ClusterView& cluster, const std::string& name) {
  const auto is_meant = [&](const proto::GuestDefinition& domain) {
    return domain.name() == name || ledger::answers_to(domain, name);
  };
  std::map<std::string, std::string> troubled;  // by UUID: the unique name
  for (const auto& [listed_as, trouble] : find_troubles(cluster)) {
    const proto::LibvirtDomain& domain = trouble.domain.libvirt();
    if (is_meant(trouble.domain)) troubled[domain.uuid()] = ledger::unique_name(domain);
  }
  if (troubled.size() > 1) {
    throw Error(Error::kConflict, "several stranded domains are called {}; name one of {}", name,
                listed(std::views::values(troubled)));
  }
  if (!troubled.empty()) return troubled.begin()->first;
  if (const proto::GuestRecord* guest = cluster.records.guest(name)) {
    if (guest->definition().has_libvirt()) return guest->definition().libvirt().uuid();
    throw Error(Error::kInvalid, "{} is not a libvirt domain", name);
  }
  if (const proto::MoveRecord* move = last_move(cluster.ledger, is_meant))
    return move->domain().definition().libvirt().uuid();
  cluster.ledger.guests.require_readable(name);
  throw Error(Error::kNotFound, "no move of a domain {} is unsettled; see `gangway vm list`", name);
}

std::map<std::string, std::vector<UnsettledMove>> find_unsettled(const ClusterView& cluster,
                                                                 const HostSurvey& survey) {
  const ledger::Ledger& ledger = cluster.ledger;
  std::map<uint64_t, UnsettledMove> moves;
  for (const std::string& name : cluster.records.uncommitted()) {
    const auto& [guest, revision] = value_at(ledger.guests.readable(), name);
    const auto move =
        ledger::with_verdict(ledger::return_shut_off(guest, "that host is off", unix_ms())).move;
    if (move) moves.try_emplace(move->id(), UnsettledMove::Kind::kUncommitted, *move, revision);
  }
  for (const std::string& host : cluster.records.unsettled_hosts()) {
    for (const proto::MoveRecord* move : cluster.records.unsettled_on(host)) {
      if (!ledger::is_keeper_fenced(move->domain())) continue;
      moves.try_emplace(move->id(), UnsettledMove::Kind::kDecided, *move,
                        ledger.moves.revision(ledger::move_name(move->id())));
    }
  }
  for (const auto& [host, answer] : survey.answers) {
    if (!answer.listing) continue;
    for (const proto::Inventory::Fence& fence : answer.listing->fences) {
      if (const auto move = if_unknown(cluster, host, *answer.listing, fence))
        moves.try_emplace(fence.move(), *move);
    }
  }
  std::map<std::string, std::vector<UnsettledMove>> by_uuid;
  for (const auto& [id, move] : moves)
    by_uuid[move.record.domain().definition().libvirt().uuid()].push_back(move);
  return by_uuid;
}

}  // namespace gangway::control
