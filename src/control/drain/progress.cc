#include "control/drain/progress.h"

#include "control/drain/report.h"
#include "control/nova/hooks.h"
#include "control/recover/uncommitted_moves.h"
#include "ledger/rules/bounded_lists.h"

namespace gangway::control {
namespace {

constexpr int kMaxStragglers = 8;
constexpr int kMaxMoving = 500;
// The summary must fit in one record of the store.
constexpr size_t kMaxRefusals = 2000;
constexpr size_t kWholeRefusalBytes = 128 * kKiB;  // later ones are cut short
constexpr size_t kMaxRefusalBytes = 768 * kKiB;
constexpr int kMaxSlowHosts = 256;

bool has_stalled(const DrainState& state) {
  return state.record.state() == proto::DrainRecord::CLOSING;
}

double seconds_open(const DrainState& state, const LeavingGuest& entry) {
  const auto* guest = state.cluster.ledger.guests.find(entry.name);
  if (guest == nullptr || !guest->has_move()) return 0;
  return std::max<int64_t>(0, unix_ms() - guest->move().opened_unix_ms()) / 1e3;
}

api::Straggler describe(const DrainState& state, const LeavingGuest& entry) {
  api::Straggler straggler;
  straggler.set_guest(entry.name);
  straggler.set_source(entry.source);
  straggler.set_attempts(entry.retry.attempts);
  straggler.set_reason(entry.retry.last_failure);
  if (entry.stage == Stage::kMoving) {
    straggler.set_destination(entry.destination);
    straggler.set_seconds(seconds_open(state, entry));
  } else if (auto held = state.cluster.why_held_on_host(entry.name, entry.source); !held.empty()) {
    straggler.set_reason(std::move(held));
  } else if (entry.stage == Stage::kOrdered && !straggler.reason().empty()) {
    straggler.set_reason(fmt::format("{} has not started its move; its last attempt failed: {}",
                                     entry.source, entry.retry.last_failure));
  } else if (entry.stage == Stage::kDown) {
    straggler.set_reason("it is not running");
  } else if (!entry.pause_unfit.empty()) {
    straggler.set_reason(entry.pause_unfit);
  } else if (!entry.no_place.empty()) {
    const std::string& last = entry.retry.last_failure;
    straggler.set_reason(entry.why_no_place() +
                         (last.empty() ? "" : "; its last attempt failed: " + last));
  } else if (!entry.awaited_reading.empty()) {
    straggler.set_reason(entry.awaited_reading);
  } else if (entry.retry.needs_solo_retry()) {
    straggler.set_reason("it will be tried alone, after a delay: " + entry.retry.last_failure);
  } else if (entry.retry.has_one_stop_left() && !entry.retry.given_up()) {
    straggler.set_reason("its last try waits for the other moves: " + entry.retry.last_failure);
  }
  return straggler;
}

// What a guest that has no open move is waiting for.
std::string awaited_by(const DrainState& state, const LeavingGuest& entry) {
  const std::string& group = entry.definition.group();
  std::string reason = describe(state, entry).reason();
  if (entry.stage == Stage::kOrdered) {
    reason = fmt::format("{} has not started its move; its log may say why", entry.source);
  } else if (reason.empty() && !state.cluster.may_move_more(group)) {
    const std::string key = state.cluster.what_hides_group(group);
    reason = key.empty() ? fmt::format("its group, {}, allows no more moves at once", group)
                         : fmt::format("the store's record {} is unreadable", key);
  }
  for (const std::string& end : {entry.source, entry.destination}) {
    if (reason.empty() && state.cluster.has_yet_to_settle(entry.name, end))
      reason = end + " is still tidying up after its last move; its log may say why";
  }
  if (reason.empty() && !entry.destination.empty() &&
      !state.survey.hosts().accepts(entry.name, entry.destination)) {
    reason = entry.destination + " has not said whether it could run it";
  }
  return reason.empty() ? "the next move" : fmt::format("{}: {}", entry.name, reason);
}

// The guests whose commits the drain needs.
std::vector<const proto::GuestRecord*> uncommitted(const DrainState& state) {
  std::vector<const proto::GuestRecord*> guests;
  for (const std::string& name : state.cluster.records.uncommitted()) {
    const proto::GuestRecord* guest = state.cluster.ledger.guests.find(name);
    if (guest->uncommitted().move().gang() == state.id() ||
        state.cluster.records.evicts(state.record, name, guest->uncommitted().move().source()) ||
        state.cluster.records.evicts(state.record, name, guest->owner())) {
      guests.push_back(guest);
    }
  }
  return guests;
}

// A domain that `virsh migrate` brings back has to leave again, and counts once more.
size_t count_returns(const DrainState& state) {
  Names moved;
  size_t returns = 0;
  for (const std::string& name : state.cluster.records.moves_of(state.id())) {
    const proto::MoveRecord& move = *state.cluster.ledger.moves.find(name);
    if (move.outcome() != proto::MoveRecord::COMMITTED) continue;
    const bool is_first = moved.insert(move.guest()).second;
    const proto::GuestRecord* guest = state.cluster.records.guest(move.guest());
    returns += !is_first || (guest != nullptr && state.cluster.records.evicts(
                                                     state.record, move.guest(), guest->owner()));
  }
  return returns;
}

void add_guests(const DrainState& state, api::Drain& progress) {
  auto& totals = *progress.mutable_moves();
  std::vector<api::Straggler> stragglers;
  size_t refusal_bytes = 0;
  const auto refuse = [&](api::Straggler refusal) {
    totals.set_refused(totals.refused() + 1);
    refusal_bytes += refusal.ByteSizeLong();
    if (totals.refused() <= kMaxRefusals && refusal_bytes <= kMaxRefusalBytes) {
      *progress.add_refusals() = std::move(refusal);
    }
  };
  for (const auto& [name, entry] : state.guests) {
    if (entry.stage == Stage::kGone || state.cluster.records.uncommitted().contains(name)) continue;
    api::Straggler straggler = describe(state, entry);
    std::string refusal = entry.refusal();
    if (refusal.empty() && has_stalled(state) && entry.stage != Stage::kMoving) {
      refusal = fmt::format("{}{}{}", kStalled, straggler.reason().empty() ? "" : ": ",
                            straggler.reason());
    }
    if (!refusal.empty()) {
      // Hosts write these texts, and they go into the drain's record.
      const bool is_over = refusal_bytes + refusal.size() > kWholeRefusalBytes;
      straggler.set_reason(is_over ? excerpt(refusal) : refusal);
      refuse(std::move(straggler));
    } else if (entry.stage == Stage::kMoving || !straggler.reason().empty()) {
      stragglers.push_back(std::move(straggler));
    }
  }
  totals.set_guests(state.guests.size() + count_returns(state));
  totals.set_moving(state.moving.size());
  totals.set_waiting(state.guests.size() - state.count(Stage::kGone) - state.moving.size() -
                     totals.refused());
  for (const proto::GuestRecord* guest : uncommitted(state)) {
    if (!is_commit_overdue(state.cluster, *guest, state.record)) {
      totals.set_moving(totals.moving() + (guest->uncommitted().move().gang() == state.id()));
      continue;
    }
    api::Straggler refusal;
    refusal.set_guest(guest->definition().name());
    refusal.set_source(guest->uncommitted().move().source());
    refusal.set_reason(describe_uncommitted(state.cluster, *guest));
    refuse(std::move(refusal));
  }
  std::ranges::stable_sort(stragglers, std::greater(), [](const api::Straggler& straggler) {
    return std::pair(!straggler.reason().empty(), straggler.seconds());
  });
  progress.mutable_stragglers()->Add(stragglers.begin(), stragglers.end());
  ledger::cut_short(progress, "stragglers", progress.mutable_stragglers(), kMaxStragglers);
  ledger::note_total(progress, "refusals", progress.refusals_size(), totals.refused());
}

void add_moving_guests(const DrainState& state, api::Drain& progress) {
  std::vector<api::MovingGuest> all;
  for (const LeavingGuest* entry : state.moving) {
    api::MovingGuest& moving = all.emplace_back();
    moving.set_guest(entry->name);
    moving.set_tenant(entry->definition.tenant());
    moving.set_source(entry->source);
    moving.set_destination(entry->destination);
    moving.set_seconds(seconds_open(state, *entry));
    moving.set_share_sent(1 - entry->share_left);
    moving.set_write_bytes_per_second(entry->writes_now);
    moving.set_throttle(entry->throttle);
  }
  progress.mutable_moves()->set_throttled(
      std::ranges::count_if(all, [](const auto& each) { return each.throttle() > 0; }));
  std::ranges::sort(all, {}, [](const api::MovingGuest& each) {
    return std::tuple<double, double, const std::string&>(-each.throttle(), -each.seconds(),
                                                          each.guest());
  });
  progress.mutable_moving()->Add(all.begin(), all.end());
  ledger::cut_short(progress, "moving", progress.mutable_moving(), kMaxMoving);
}

// The ledger gets a move's statistics only once that has ended.
void add_open_moves(const DrainState& state, api::Drain& progress) {
  api::Savings& savings = *progress.mutable_savings();
  for (const auto& [id, sent] : state.sent) {
    const proto::MoveRecord* move = state.cluster.ledger.moves.find(ledger::move_name(id));
    if (move != nullptr && move->has_stats()) continue;
    progress.set_worst_slowdown(std::max(progress.worst_slowdown(), sent.slowdown));
    const uint64_t counted = move != nullptr ? pages_of(*move).wire_bytes() : 0;
    const uint64_t more = sent.bytes - std::min(sent.bytes, counted);
    if (move == nullptr) savings.set_open_bytes(savings.open_bytes() + more);
    if (move != nullptr && move->outcome() != proto::MoveRecord::COMMITTED)
      savings.set_retried_bytes(savings.retried_bytes() + more);
    savings.set_wire_bytes(savings.wire_bytes() + more);
    progress.mutable_pages()->set_wire_bytes(savings.wire_bytes());
  }
}

}  // namespace

api::Drain progress_of(const DrainState& state, const proto::DrainRecord& current) {
  api::Drain progress = summarise(state.cluster.records, current);
  if (state.closing.is_running()) progress.set_state(proto::DrainRecord::CLOSING);
  add_guests(state, progress);
  add_moving_guests(state, progress);
  add_open_moves(state, progress);
  state.losses.add_to(progress);
  for (const auto& [name, pages] : state.off_rack_pages) {
    progress.set_pages_off_rack(progress.pages_off_rack() + pages);
  }

  for (const auto& [rack, at_first] : state.uplinks_at_start)
    *progress.add_uplinks() = state.cluster.racks.uplink_since(at_first);
  for (const auto& [name, host] : state.slow_hosts) {
    api::SlowHost& entry = *progress.add_slow_hosts();
    entry.set_name(name);
    entry.set_slow(host.cause);
    entry.set_recovered(!host.forecast);
  }
  ledger::cut_short(progress, "slow_hosts", progress.mutable_slow_hosts(), kMaxSlowHosts);
  progress.set_seconds_left(state.forecast.seconds_left());
  judge_deadline(progress);
  progress.set_planned_seconds(state.planned_seconds);
  if (has_stalled(state)) {
    progress.set_waiting_for(state.record.stalled_on());
  } else if (!state.awaited_on_hosts.empty()) {
    progress.set_waiting_for(state.awaited_on_hosts);
  } else if (state.stall.stalled_for() >= StallClock::kReport) {
    progress.set_waiting_for(waiting_for(state));
  } else if (!state.has_moves()) {
    progress.set_waiting_for(blocked_on(state));
    if (progress.waiting_for().empty()) progress.set_waiting_for(awaited_pages(state));
  }
  return progress;
}

std::string blocked_on(const DrainState& state) {
  constexpr std::string_view kMove = "the move of {} from {} to {}";
  if (!state.moving.empty()) {
    const LeavingGuest& entry = *std::ranges::min(state.moving, {}, &LeavingGuest::name);
    return fmt::format(kMove, entry.name, entry.source, entry.destination);
  }
  // A source whose record is unreadable is in no rack, so the drain does not list its guests.
  for (const std::string& name : state.cluster.records.moving()) {
    const proto::GuestRecord& guest = *state.cluster.ledger.guests.find(name);
    if (guest.move().gang() == state.id())
      return fmt::format(kMove, name, guest.owner(), guest.move().destination());
  }
  if (state.withdrawing > 0) return "the store, to withdraw an order";
  bool refusing = false;
  for (const proto::GuestRecord* guest : uncommitted(state)) {
    refusing = is_commit_overdue(state.cluster, *guest, state.record);
    if (refusing) continue;
    return fmt::format("{}: {}", guest->definition().name(),
                       awaited_by_commit(state.cluster, *guest));
  }
  if (state.record.state() == proto::DrainRecord::CANCELLING || has_stalled(state)) return "";
  if (state.record.state() == proto::DrainRecord::PAUSED) return "an administrator to resume it";
  if (std::string what = awaited_of_nova(state.cluster, state.record); !what.empty()) return what;
  if (const std::string key = state.cluster.records.what_hides_a_move_of(state.id()); !key.empty())
    return fmt::format("the store's record {}, which is unreadable", key);
  for (const auto& host : state.cluster.records.sources_of(state.record)) {
    if (!state.cluster.inventory.knows(host) && !state.cluster.racks.unreachable(host))
      return host + " to list its domains";
  }
  for (const auto& [name, entry] : state.guests) {
    if (entry.stage == Stage::kGone || state.cluster.records.uncommitted().contains(name)) continue;
    if (entry.refusal().empty()) return awaited_by(state, entry);
    refusing = true;
  }
  if (refusing) return state.count(Stage::kWaiting) > 0 && state.is_planning() ? "a plan" : "";
  for (const auto& host : state.cluster.records.hosts_in(state.record)) {
    if (const auto& guests = state.cluster.ledger.guests_of(host); !guests.empty()) {
      return fmt::format("the image of {} to be copied away from {}", *guests.begin(), host);
    }
    if (state.cluster.may_receive_guest(host)) return "guests that were bound for " + host;
  }
  return "";
}

std::string awaited_pages(const DrainState& state) {
  if (has_stalled(state)) return "";
  const ClusterView& cluster = state.cluster;
  for (const std::string& name : cluster.records.moves_of(state.id())) {
    const proto::MoveRecord& move = *cluster.ledger.moves.find(name);
    const std::string& rack = cluster.records.rack_of(move.source());
    const proto::MoveProgress* progress = cluster.racks.progress(rack, move.id());
    if (move.outcome() == proto::MoveRecord::ABORTED && !move.has_stats() &&
        move.abort_cause() == proto::MoveRecord::CANCELLED && cluster.racks.reachable(rack) &&
        cluster.racks.live(move.source()) && progress != nullptr && progress->is_winding_down()) {
      return fmt::format("the pages of {} that are on their way; a higher cap may shorten that",
                         move.guest());
    }
  }
  return "";
}

std::string waiting_for(const DrainState& state) {
  std::string obstacle = blocked_on(state);
  if (obstacle.empty()) obstacle = awaited_pages(state);
  if (!obstacle.empty()) return obstacle;
  return state.closing.is_running() ? "the racks to count their resends" : "a plan";
}

}  // namespace gangway::control
