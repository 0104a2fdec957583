#include "control/requests/settle.h"

#include "base/names.h"
#include "control/requests/settlement.h"
#include "ledger/rules/domain_moves.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/upgrade.h"

namespace gangway::control {
namespace {

using enum UnsettledMove::Kind;

constexpr Duration kTidyingTimeout = 10s;
constexpr Duration kSurveyInterval = 500ms;
constexpr size_t kMaxRequestBytes = 32 * kKiB;  // its disks go into a record

Boots boots_of(const ledger::Ledger& ledger) {
  Boots boots;
  for (const auto& [host, stored] : ledger.hosts.all()) boots[host] = stored.record.boot_id();
  return boots;
}

// For a domain whose moves all stand. Only one that was transient, and has been returned, still
// lacks something: a definition. For any other the request must be a repeated one.
Moves reopen_last_move(const ClusterView& cluster, const api::SettleVm& request,
                       const std::string& uuid, bool is_listed) {
  const std::string& name = request.name();
  const proto::MoveRecord* last = cluster.ledger.last_move_of(uuid);
  if (!cluster.records.moving_as(uuid).empty())
    throw Error(Error::kConflict, "{} is still moving; `gangway vm list` says what it waits for",
                name);
  if (last == nullptr)
    throw Error(Error::kNotFound, "no move of a domain {} is unsettled; see `gangway vm list`",
                name);
  const proto::Verdict& verdict = last->domain();
  if (verdict.keeper() != request.host()) {
    throw Error(Error::kConflict,
                "the last move of {} has left it with {}; if that host is gone, see `gangway vm "
                "definition --help`",
                name, verdict.keeper());
  }
  if (ledger::is_returned(*last) && verdict.definition().libvirt().is_transient())
    return {{kDecided, *last, cluster.ledger.moves.revision(ledger::move_name(last->id()))}};
  if (!is_listed) {
    throw Error(
        Error::kNotFound,
        "no move of {} is unsettled, and {} does not list it; see `gangway vm definition --help`",
        name, request.host());
  }
  for (const auto& [target, file] : request.disks()) {
    if (verdict.award().disks().contains(target) && verdict.award().disks().at(target) == file)
      continue;
    throw Error(Error::kInvalid, "{} already has {}; change its disks there with `virsh edit`",
                request.host(), name);
  }
  return {};
}

// After `store accept`, hosts that the store lacks need a moment to register and to join their
// racks.
Task<> let_former_hosts_return(ClusterView& cluster) {
  if (!cluster.ledger.awaits_former_hosts()) co_return;
  const auto are_back = [&] {
    const auto is_live = [&](const auto& host) { return cluster.racks.live(host.first); };
    return !cluster.ledger.awaits_former_hosts() &&
           std::ranges::all_of(cluster.ledger.hosts.all(), is_live);
  };
  co_await cluster.term.until(are_back, kTidyingTimeout);
}

// A move that was settled during a survey looks unknown, since that survey still shows its file.
bool has_ended_since(const Moves& moves, etcd::Revision surveyed_at) {
  return std::ranges::any_of(moves, [&](const UnsettledMove& move) {
    return move.kind == kUnknown && move.revision > surveyed_at;
  });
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

}  // namespace

Task<api::SettledVm> settle_domain(ClusterView& cluster, api::SettleVm request, PausedCopy paused,
                                   std::string actor) {
  const std::string& name = request.name();
  const std::string& keeper = request.host();
  check_name("a guest", name);
  if (request.ByteSizeLong() > kMaxRequestBytes)
    throw Error(Error::kInvalid, "the disks may take at most {}", format_bytes(kMaxRequestBytes));
  if (!cluster.records.has_libvirt(keeper))
    throw Error(Error::kNotFound, "there is no host {:.64} with libvirt", keeper);
  require_trusted_store(cluster.ledger);
  co_await let_former_hosts_return(cluster);

  Boots boots;
  HostSurvey survey;
  std::string uuid;
  Moves moves;
  for (const Time deadline = now() + kTidyingTimeout;; co_await sleep(kSurveyInterval)) {
    boots = boots_of(cluster.ledger);
    const Names before = cluster.ledger.unsettled_moves_of(keeper);
    const etcd::Revision surveyed_at = cluster.ledger.cache.revision();
    survey = co_await survey_fleet(cluster);
    if (const HostAnswer& answer = survey.of(keeper); !answer.listing) {
      throw Error(Error::kConflict, "{}",
                  answer.kind == HostAnswer::kFailed ? why_unknown(keeper, answer)
                                                     : keeper + " does not answer");
    }
    uuid = uuid_to_settle(cluster, name);
    moves = find_unsettled(cluster, survey)[uuid];
    const bool is_ready =
        !is_tidying_up(cluster.records, keeper, uuid) && !has_ended_since(moves, surveyed_at);
    const bool is_calm = before == cluster.ledger.unsettled_moves_of(keeper) &&
                         holders_of(uuid, survey).just_left.empty();
    if (is_ready && (is_calm || now() >= deadline)) break;
    if (now() >= deadline)
      throw Error(Error::kConflict, "{} has not settled {}; see its log, and try again", keeper,
                  name);
  }

  if (moves.empty())
    moves =
        reopen_last_move(cluster, request, uuid, survey.of(keeper).listing->domains.contains(uuid));
  if (!moves.empty()) {
    Settlement settlement{cluster, request, survey, boots, uuid, moves};
    settlement.is_discarded = paused == PausedCopy::kDiscard;
    settlement.check_former_keepers();
    settlement.check_no_rival();
    if (paused == PausedCopy::kResume) settlement.vouch_for_paused_copy();
    co_await settlement.check_storage();
    co_await settlement.check_keeper();
    settlement.check_cordons(actor);
    settlement.check_no_copy_in_doubt();  // last, since its advice cannot be undone
    co_await settlement.write(actor);
  }
  const auto is_done = [&] { return unsettled_on(cluster.records, keeper, uuid).empty(); };
  const bool has_settled = co_await cluster.term.until(is_done, kKeeperTimeout);
  const HostAnswer after = co_await ask_host(cluster, keeper);
  if (!has_settled || !after.listing || !after.listing->domains.contains(uuid)) {
    throw Error(Error::kUnknown,
                "{} is given to {}, which has not yet said that it has it; see `gangway vm list`",
                name, keeper);
  }
  api::SettledVm reply;
  reply.set_uuid(uuid);
  reply.set_active(after.listing->has_process_of(uuid));
  co_return reply;
}

Task<api::SettledVms> settle_unknown_moves(ClusterView& cluster, api::SettleAllVms all,
                                           std::string actor) {
  require_trusted_store(cluster.ledger);
  co_await let_former_hosts_return(cluster);
  const etcd::Revision surveyed_at = cluster.ledger.cache.revision();
  const Boots boots = boots_of(cluster.ledger);
  const HostSurvey survey = co_await survey_fleet(cluster);
  api::SettledVms reply;
  std::map<std::string, std::string> awaited;  // by UUID: the guest
  for (const auto& [uuid, moves] : find_unsettled(cluster, survey)) {
    if (std::ranges::count(moves, kUnknown, &UnsettledMove::kind) == 0) continue;
    const proto::GuestDefinition& domain = moves[0].record.domain().definition();
    const bool is_taken =
        reply.hosts().contains(domain.name()) || reply.refused().contains(domain.name());
    api::SettleVm request;
    request.set_name(is_taken ? ledger::unique_name(domain.libvirt()) : domain.name());
    request.set_host(plain_keeper(moves, uuid, survey));
    request.set_ignore_silent_hosts(all.ignore_silent_hosts());
    try {
      if (has_ended_since(moves, surveyed_at))
        throw Error(Error::kConflict, "its move has just changed; try again");
      if (request.host().empty()) {
        throw Error(Error::kConflict, "it runs nowhere; run `gangway vm settle {} --on HOST`",
                    request.name());
      }
      Settlement settlement{cluster, request, survey, boots, uuid, moves};
      settlement.check_former_keepers();
      settlement.check_no_rival();
      co_await settlement.check_definition_lasts();
      settlement.order.mutable_award()->set_as_it_is(true);
      co_await settlement.write(actor);
      (*reply.mutable_hosts())[request.name()] = request.host();
      awaited[uuid] = request.name();
    } catch (const Error& error) {
      if (cluster.term.over()) throw;
      (*reply.mutable_refused())[request.name()] = error.what();
    }
  }
  const auto are_done = [&] {
    std::erase_if(awaited, [&](const auto& each) {
      return unsettled_on(cluster.records, reply.hosts().at(each.second), each.first).empty();
    });
    return awaited.empty();
  };
  co_await cluster.term.until(are_done, kKeeperTimeout);
  for (const auto& [uuid, name] : awaited) {
    (*reply.mutable_refused())[name] = fmt::format(
        "it is given to {}, which has not finished; see `gangway vm list`", reply.hosts().at(name));
    reply.mutable_hosts()->erase(name);
  }
  co_return reply;
}

}  // namespace gangway::control
