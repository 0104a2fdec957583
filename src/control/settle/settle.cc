#include "control/settle/settle.h"

#include "base/names.h"
#include "control/fleet/saved_domains.h"
#include "control/settle/award.h"
#include "control/settle/refusals.h"
#include "ledger/rules/domain_moves.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/upgrade.h"

namespace gangway::control {
namespace {

using Moves = std::vector<UnsettledMove>;
using enum UnsettledMove::Kind;

constexpr Duration kKeeperTimeout = 30s;
constexpr Duration kTidyingTimeout = 10s;
constexpr Duration kSurveyInterval = 500ms;
constexpr size_t kMaxRequestBytes = 32 * kKiB;  // its disks go into a record

// After `store accept`, hosts that the store lacks need a moment to register and to join their
// racks.
Task<> let_former_hosts_return(ClusterView& cluster) {
  if (!cluster.ledger.awaits_former_hosts()) co_return;
  const auto are_back = [&] {
    const auto is_live = [&](const auto& host) { return cluster.racks.live(host.first); };
    return !cluster.ledger.awaits_former_hosts() &&
           std::ranges::all_of(cluster.ledger.hosts.readable(), is_live);
  };
  co_await cluster.term.until(are_back, kTidyingTimeout);
}

// A move that was settled during a survey looks unknown, since that survey still shows its file.
bool has_ended_since(const Moves& moves, const SettleSurvey& survey) {
  return std::ranges::any_of(moves, [&](const UnsettledMove& move) {
    return move.kind == kUnknown && move.revision > survey.began_at;
  });
}

// A transient domain that has been returned to its source lacks a definition, although all its
// moves stand.
Moves returned_transient(const ClusterView& cluster, const std::string& uuid,
                         const std::string& keeper) {
  const proto::MoveRecord* last = cluster.ledger.last_move_of(uuid);
  if (last == nullptr || !ledger::is_returned(*last) || last->domain().keeper() != keeper ||
      !last->domain().definition().libvirt().is_transient() ||
      !cluster.records.moving_as(uuid).empty())
    return {};
  return {{kDecided, *last, cluster.ledger.moves.revision(ledger::move_name(last->id()))}};
}

// The only host that an administrator can mean, or empty.
std::string plain_keeper(const Moves& moves, const std::string& uuid, const HostSurvey& survey) {
  const Names running = holders_of(uuid, survey).running;
  if (!running.empty()) return *running.begin();
  const proto::MoveRecord& move = moves[0].record;
  const std::optional<Listing>& listing = survey.of(move.source()).listing;
  const bool is_alone = moves.size() == 1 && ledger::is_of_upgrade(move) && listing &&
                        listing->domains.contains(uuid);
  return is_alone ? move.source() : "";
}

Task<> read_saved_definition(ledger::Ledger& ledger, Settlement& settlement) {
  const proto::GuestDefinition& domain = settlement.moves.back().record.domain().definition();
  const auto error = co_await try_await(saved_definition_of(ledger, domain), settlement.saved);
  if (error && error->kind() == Error::kUnknown) throw Error(*error);
  settlement.why_not_saved = error;
}

// A move whose record is unreadable would pass for one that the store has forgotten.
void require_readable_records(const ledger::Ledger& ledger, const std::string& uuid) {
  ledger.guests.require_readable_if(
      [&](const proto::GuestRecord& guest) { return guest.definition().libvirt().uuid() == uuid; });
  ledger.moves.require_readable_if([&](const proto::MoveRecord& move) {
    return move.domain().definition().libvirt().uuid() == uuid;
  });
}

// Empty if the request repeats one that has succeeded.
std::optional<Award> require_award(const ClusterView& cluster, const Settlement& settlement) {
  require_readable_records(cluster.ledger, settlement.uuid);
  const SettleDecision decision = decide(gather_facts(cluster, settlement));
  if (const auto* refusal = std::get_if<Refusal>(&decision))
    throw error_of(*refusal, cluster, settlement);
  const auto* award = std::get_if<Award>(&decision);
  return award != nullptr ? std::optional(*award) : std::nullopt;
}

// Returns whether there is a domain for the keeper to have.
Task<bool> settle(ClusterView& cluster, const Settlement& settlement) {
  const std::optional<Award> award = require_award(cluster, settlement);
  if (!award) co_return true;
  co_await check_with_hosts(cluster, settlement, *award);
  require_award(cluster, settlement);  // the keeper may have been cordoned meanwhile
  co_await write_award(cluster, settlement, *award);
  co_return !award->ends_without_domain;
}

// Waits until the hosts that have answered with a copy, and have lost it, list it no more. One that
// needs longer is left to it, since its move file keeps that copy from starting.
Task<> await_losers(ClusterView& cluster, const HostSurvey& survey, std::string uuid,
                    std::string keeper, Time deadline) {
  const auto has_copy = [&](const HostAnswer& answer) {
    return answer.listing && answer.listing->domains.contains(uuid);
  };
  for (const auto& [host, answer] : survey.answers) {
    if (host == keeper || !has_copy(answer)) continue;
    const auto moves = [&] { return unsettled_on(cluster.records, host, uuid); };
    for (const proto::MoveRecord* move : moves())
      cluster.racks.request_reconcile(host, move->guest());
    // A source settles only after its hook has run, so the host is asked too.
    while (now() < deadline &&
           !co_await cluster.term.until([&] { return moves().empty(); }, kSurveyInterval)) {
      if (!has_copy(co_await ask_host(cluster, host))) break;
    }
  }
}

}  // namespace

Task<api::SettledVm> settle_domain(ClusterView& cluster, api::SettleVm request, PausedCopy paused,
                                   std::string actor) {
  const std::string& name = request.name();
  const std::string& keeper = request.host();
  check_name("a guest", name);
  if (request.ByteSizeLong() > kMaxRequestBytes)
    throw Error(Error::kInvalid, "the disks may take at most {}", format_bytes(kMaxRequestBytes));
  cluster.ledger.hosts.require_readable(keeper);
  if (!cluster.records.has_libvirt(keeper))
    throw Error(Error::kNotFound, "there is no host {:.64} with libvirt", keeper);
  require_trusted_store(cluster.ledger);
  co_await let_former_hosts_return(cluster);

  SettleSurvey survey;
  Settlement settlement{.request = request, .actor = actor, .survey = survey, .paused = paused};
  const std::string& uuid = settlement.uuid;
  for (const Time deadline = now() + kTidyingTimeout;; co_await sleep(kSurveyInterval)) {
    const Names before = cluster.ledger.unsettled_moves_of(keeper);
    survey = co_await survey_to_settle(cluster);
    if (const HostAnswer& answer = survey.hosts.of(keeper); !answer.listing) {
      throw Error(Error::kConflict, "{}",
                  answer.kind == HostAnswer::kFailed ? why_unknown(keeper, answer)
                                                     : keeper + " does not answer");
    }
    settlement.uuid = uuid_to_settle(cluster, name);
    settlement.moves = find_unsettled(cluster, survey.hosts)[uuid];
    const bool is_ready =
        !is_tidying_up(cluster.records, keeper, uuid) && !has_ended_since(settlement.moves, survey);
    const bool is_calm = before == cluster.ledger.unsettled_moves_of(keeper) &&
                         holders_of(uuid, survey.hosts).just_left.empty();
    if (is_ready && (is_calm || now() >= deadline)) break;
    if (now() >= deadline)
      throw Error(Error::kConflict, "{} has not settled {}; see its log, and try again", keeper,
                  name);
  }
  if (settlement.moves.empty()) settlement.moves = returned_transient(cluster, uuid, keeper);
  if (!settlement.moves.empty()) co_await read_saved_definition(cluster.ledger, settlement);
  const bool has_domain = co_await settle(cluster, settlement);

  const auto is_done = [&] { return unsettled_on(cluster.records, keeper, uuid).empty(); };
  const bool has_settled = co_await cluster.term.until(is_done, kKeeperTimeout);
  const HostAnswer after = co_await ask_host(cluster, keeper);
  if (!has_settled || !after.listing || (has_domain && !after.listing->domains.contains(uuid)) ||
      fence_of(*after.listing, uuid) != nullptr) {
    throw Error(Error::kUnknown,
                "{} is given to {}, which has not yet said that it has it; see `gangway vm list`",
                name, keeper);
  }
  if (!has_domain) co_return api::SettledVm();
  co_await await_losers(cluster, survey.hosts, uuid, keeper, now() + kTidyingTimeout);
  api::SettledVm reply;
  reply.set_uuid(uuid);
  reply.set_active(after.listing->has_process_of(uuid));
  co_return reply;
}

Task<api::SettledVms> settle_unknown_moves(ClusterView& cluster, api::SettleAllVms all,
                                           std::string actor) {
  require_trusted_store(cluster.ledger);
  co_await let_former_hosts_return(cluster);
  const SettleSurvey survey = co_await survey_to_settle(cluster);
  api::SettledVms reply;
  std::map<std::string, std::string> given;  // by UUID: the guest
  for (const auto& [uuid, moves] : find_unsettled(cluster, survey.hosts)) {
    if (std::ranges::count(moves, kUnknown, &UnsettledMove::kind) == 0) continue;
    const proto::GuestDefinition& domain = moves[0].record.domain().definition();
    const bool is_taken =
        reply.hosts().contains(domain.name()) || reply.refused().contains(domain.name());
    api::SettleVm request;
    request.set_name(is_taken ? ledger::unique_name(domain.libvirt()) : domain.name());
    request.set_host(plain_keeper(moves, uuid, survey.hosts));
    request.set_ignore_silent_hosts(all.ignore_silent_hosts());
    try {
      if (has_ended_since(moves, survey))
        throw Error(Error::kConflict, "its move has just changed; try again");
      if (request.host().empty()) {
        throw Error(Error::kConflict, "it runs nowhere; run `gangway vm settle {} --on HOST`",
                    request.name());
      }
      const Settlement settlement{request,
                                  actor,
                                  survey,
                                  uuid,
                                  moves,
                                  PausedCopy::kKeep,
                                  /*is_one_of_all=*/true};
      co_await settle(cluster, settlement);
      (*reply.mutable_hosts())[request.name()] = request.host();
      given[uuid] = request.name();
    } catch (const Error& error) {
      if (cluster.term.over()) throw;
      (*reply.mutable_refused())[request.name()] = error.what();
    }
  }
  auto awaited = given;
  const auto are_done = [&] {
    std::erase_if(awaited, [&](const auto& each) {
      return unsettled_on(cluster.records, reply.hosts().at(each.second), each.first).empty();
    });
    return awaited.empty();
  };
  co_await cluster.term.until(are_done, kKeeperTimeout);
  const Time deadline = now() + kTidyingTimeout;
  for (const auto& [uuid, name] : given) {
    const std::string keeper = reply.hosts().at(name);
    if (awaited.contains(uuid)) {
      (*reply.mutable_refused())[name] =
          fmt::format("it is given to {}, which has not finished; see `gangway vm list`", keeper);
      reply.mutable_hosts()->erase(name);
    } else {
      co_await await_losers(cluster, survey.hosts, uuid, keeper, deadline);
    }
  }
  co_return reply;
}

}  // namespace gangway::control
