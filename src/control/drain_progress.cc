#include "control/controllers/uncommitted_moves.h"
#include "control/drain/drain.h"
#include "control/drain/report.h"
#include "control/drain/safety.h"

namespace gangway::control {
namespace {

constexpr size_t kMostStragglers = 8;
constexpr size_t kMostRefusals = 2000;  // the summary must fit in one record of the store
constexpr Duration kAccountWait = 1s;
// Pages that were being pulled go on crossing for a while, and the count of resends must follow
// them.
constexpr Duration kAccountWaitAfterAbort = 6s;
constexpr Duration kRefusalStands = 1s;
constexpr Duration kTallyTimeout = 60s;
constexpr Duration kTallyPatience = 30s;

}  // namespace

api::Drain Drain::progress(const proto::DrainRecord& current) const {
  api::Drain progress = summarise(cluster_.records, current);
  if (closing_) progress.set_state(proto::DrainRecord::CLOSING);
  add_leavers(progress);
  for (const auto& [name, pages] : pages_astray_) {
    progress.set_pages_astray(progress.pages_astray() + pages);
  }

  for (const auto& [rack, at_first] : touched_) {
    api::Uplink& uplink = *progress.add_uplinks() = cluster_.racks.uplink(rack);
    uplink.set_bytes_out(uplink.bytes_out() - at_first.bytes_out());
    uplink.set_bytes_in(uplink.bytes_in() - at_first.bytes_in());
    uplink.set_idle_seconds(uplink.idle_seconds() - at_first.idle_seconds());
  }
  progress.set_seconds_left(forecast_.seconds_left());
  progress.set_planned_seconds(planned_seconds_);
  if (moving_.empty() && in_stage_[GuestProgress::kOrdered] == 0)
    progress.set_waiting_for(blocked_on());
  return progress;
}

void Drain::update_forecast() {
  if (record_.state() != proto::DrainRecord::RUNNING || waiting_when_planned_ == 0) return;
  const double left = planned_seconds_left();
  if (left == 0 && forecast_.history().empty()) return;  // the first plan is not ready
  forecast_.observe(left, now());
  forecast_.record(std::max<int64_t>(0, unix_ms() - record_.started_unix_ms()) / 1e3);
}

// What the busiest uplink needs. Moves within a rack use none, and count as if they ran one by one.
double Drain::planned_seconds_left() const {
  std::map<std::string_view, std::pair<double, double>> bytes;  // out of and into each rack
  double within_racks = 0;
  for (const auto& [name, leaver] : leavers_) {
    if (leaver.stage == GuestProgress::kGone || leaver.stage == GuestProgress::kDown ||
        leaver.given_up())
      continue;
    if (leaver.core_bytes == 0) within_racks += leaver.host_seconds * leaver.share_left;
    bytes[cluster_.records.rack_of(leaver.source)].first += leaver.bytes_left();
    bytes[cluster_.records.rack_of(leaver.destination)].second += leaver.bytes_left();
  }
  double seconds = within_racks;
  for (const auto& [rack, both] : bytes) {
    const uint64_t cap = cluster_.records.cap_within(rack, record_.cap_bits_per_second());
    seconds = std::max(seconds, 8 * std::max(both.first, both.second) / cap);
  }
  return seconds;
}

void Drain::add_leavers(api::Drain& progress) const {
  auto& totals = *progress.mutable_moves();
  std::vector<api::Straggler> stragglers;
  for (const auto& [name, leaver] : leavers_) {
    if (leaver.stage == GuestProgress::kGone || cluster_.records.uncommitted().contains(name))
      continue;
    api::Straggler straggler = describe(leaver);
    if (const std::string refusal = leaver.refusal(); !refusal.empty()) {
      totals.set_refused(totals.refused() + 1);
      straggler.set_reason(refusal);
      if (totals.refused() <= kMostRefusals) *progress.add_refusals() = std::move(straggler);
    } else if (leaver.stage == GuestProgress::kMoving || !straggler.reason().empty()) {
      stragglers.push_back(std::move(straggler));
    }
  }
  totals.set_guests(leavers_.size());
  totals.set_moving(moving_.size());
  totals.set_waiting(leavers_.size() - in_stage_[GuestProgress::kGone] - moving_.size() -
                     totals.refused());
  for (const proto::GuestRecord* guest : uncommitted()) {
    if (!is_commit_overdue(cluster_, *guest, record_)) {
      totals.set_moving(totals.moving() + (guest->uncommitted().move().gang() == id()));
      continue;
    }
    totals.set_refused(totals.refused() + 1);
    api::Straggler& refusal = *progress.add_refusals();
    refusal.set_guest(guest->definition().name());
    refusal.set_source(guest->uncommitted().move().source());
    refusal.set_reason(fmt::format("its move to {} is not committed, and waits for {}",
                                   guest->owner(), awaited_by_commit(cluster_, *guest)));
  }
  std::ranges::stable_sort(stragglers, std::greater(), [](const api::Straggler& straggler) {
    return std::pair(!straggler.reason().empty(), straggler.seconds());
  });
  stragglers.resize(std::min(stragglers.size(), kMostStragglers));
  progress.mutable_stragglers()->Add(stragglers.begin(), stragglers.end());
}

api::Straggler Drain::describe(const GuestProgress& leaver) const {
  api::Straggler straggler;
  straggler.set_guest(leaver.name);
  straggler.set_source(leaver.source);
  straggler.set_attempts(leaver.attempts);
  straggler.set_reason(leaver.last_failure);
  if (leaver.stage == GuestProgress::kMoving) {
    straggler.set_destination(leaver.destination);
    const auto* guest = cluster_.ledger.guests.find(leaver.name);
    if (guest != nullptr && guest->has_move()) {
      straggler.set_seconds(std::max<int64_t>(0, unix_ms() - guest->move().opened_unix_ms()) / 1e3);
    }
  } else if (cluster_.racks.away(leaver.source)) {
    straggler.set_reason(
        fmt::format("its host is away; if that has lost power, run `gangway host confirm-off {}`",
                    leaver.source));
  } else if (leaver.stage == GuestProgress::kDown) {
    straggler.set_reason("it is not running");
  } else if (!leaver.pause_unfit.empty()) {
    straggler.set_reason(leaver.pause_unfit);
  } else if (!leaver.no_place.empty()) {
    straggler.set_reason(leaver.why_no_place());
  } else if (leaver.is_suspect()) {
    straggler.set_reason("it will be tried alone, after a rest: " + leaver.last_failure);
  }
  return straggler;
}

std::vector<const proto::GuestRecord*> Drain::uncommitted() const {
  std::vector<const proto::GuestRecord*> guests;
  for (const std::string& name : cluster_.records.uncommitted()) {
    const proto::GuestRecord* guest = cluster_.ledger.guests.find(name);
    if (cluster_.records.covers(record_, guest->uncommitted().move().source()) ||
        cluster_.records.covers(record_, guest->owner())) {
      guests.push_back(guest);
    }
  }
  return guests;
}

// What stands between the drain and its end, or nothing.
std::string Drain::blocked_on() const {
  if (!moving_.empty() || withdrawing_ > 0) return "open moves";
  bool refusing = false;
  for (const proto::GuestRecord* guest : uncommitted()) {
    refusing = is_commit_overdue(cluster_, *guest, record_);
    if (refusing) continue;
    return fmt::format("{}: {}", guest->definition().name(), awaited_by_commit(cluster_, *guest));
  }
  if (record_.state() == proto::DrainRecord::CANCELLING) return "";
  if (record_.state() == proto::DrainRecord::PAUSED) return "an administrator to resume it";
  for (const auto& [name, leaver] : leavers_) {
    if (leaver.stage == GuestProgress::kGone || cluster_.records.uncommitted().contains(name))
      continue;
    if (leaver.refusal().empty()) {
      const std::string reason = describe(leaver).reason();
      return reason.empty() ? "the next move" : fmt::format("{}: {}", name, reason);
    }
    refusing = true;
  }
  if (refusing) return in_stage_[GuestProgress::kWaiting] > 0 && planning_ ? "a plan" : "";
  for (const auto& host : cluster_.records.hosts_in(record_)) {
    if (const auto& guests = cluster_.ledger.guests_of(host); !guests.empty()) {
      return fmt::format("the image of {} to be copied away from {}", *guests.begin(), host);
    }
    if (cluster_.may_receive_guest(host)) return "guests that were bound for " + host;
  }
  return "";
}

void Drain::consider_closing() {
  if (closing_ || now() < next_closing_ || in_stage_[GuestProgress::kOrdered] > 0) return;
  // A refusal stands only if it is the verdict of a plan that knew of every change.
  const bool planning_due = record_.state() == proto::DrainRecord::RUNNING && stale_plan_ &&
                            in_stage_[GuestProgress::kWaiting] > 0;
  if (planning_due || !blocked_on().empty()) {
    if (!planning_due && !planning_) refusing_since_.reset();  // plans recur while room is lacking
    return;
  }
  // Recoveries that are under way may have booked the very room that the plan found lacking.
  if (record_.state() == proto::DrainRecord::RUNNING &&
      in_stage_[GuestProgress::kGone] < leavers_.size()) {
    if (!refusing_since_) refusing_since_ = now();
    if (now() < *refusing_since_ + kRefusalStands) return;
  }
  if (now() < last_decision_ + kAccountWaitAfterAbort && !has_all_accounts()) return;
  closing_ = true;
  cluster_.term.start("closing drain " + id(), [this, self = shared_from_this()]() -> Task<> {
    const auto error = co_await attempt(close());
    closing_ = false;
    next_closing_ = now() + 50ms;
    if (error) throw Error(*error);
  });
}

bool Drain::has_all_accounts() const {
  return std::ranges::all_of(cluster_.records.moves_of(id()), [&](const std::string& name) {
    const proto::MoveRecord& move = *cluster_.ledger.moves.find(name);
    const bool winding_down =
        move.outcome() == proto::MoveRecord::ABORTED && cluster_.racks.live(move.source());
    const Duration wait = winding_down ? kAccountWaitAfterAbort : kAccountWait;
    return move.has_account() || unix_ms() > move.decided_unix_ms() + wait / 1ms;
  });
}

// Only a failure allows a resend, and counting them takes a pass over the vaults.
bool Drain::may_have_resent() const {
  if (record_.gang().dedup() != proto::Gang::RACK) return false;
  const auto troubled = [&](const std::string& name) {
    const proto::MoveRecord& move = *cluster_.ledger.moves.find(name);
    return move.outcome() != proto::MoveRecord::COMMITTED || !move.has_account() ||
           move.account().disturbed();
  };
  const auto saw_failure = [&](const auto& rack) {
    return cluster_.racks.last_failure_at(rack) > began_ || may_have_lost_record(rack);
  };
  return std::ranges::any_of(entered_, saw_failure) ||
         std::ranges::any_of(cluster_.records.moves_of(id()), troubled);
}

// A crossing is recorded in `copies` logs, and a host that is out may lose its log or the end of
// it.
bool Drain::may_have_lost_record(const std::string& rack) const {
  const auto has_been_out = [&](const std::string& host) {
    return cluster_.racks.health(host).left > began_ ||
           cluster_.ledger.hosts.revision(host) > record_.started_after();
  };
  // One that is still out may have been cut off from its mirror first.
  const auto is_still_out = [&](const std::string& host) {
    return has_been_out(host) && !cluster_.racks.live(host);
  };
  const auto& hosts = cluster_.records.hosts_in(rack);
  // An earlier coordinator's knowledge of who was away has gone with it.
  return record_.coordinator_term() != cluster_.term.number() ||
         std::ranges::any_of(hosts, is_still_out) ||
         std::ranges::count_if(hosts, has_been_out) >= record_.gang().copies();
}

std::vector<const proto::MoveRecord*> Drain::moves_into(const std::string& rack) const {
  std::vector<const proto::MoveRecord*> moves;
  for (const std::string& name : cluster_.records.moves_of(id())) {
    const proto::MoveRecord* move = cluster_.ledger.moves.find(name);
    if (std::ranges::count(cluster_.records.hosts_in(rack), move->destination()) != 0) {
      moves.push_back(move);
    }
  }
  return moves;
}

// Of the sources, those that are live: nobody waits for a dead host.
proto::Tally Drain::tally_of(const std::string& rack) const {
  Names sources;
  for (const proto::MoveRecord* move : moves_into(rack)) sources.insert(move->source());
  proto::Tally request;
  request.set_gang(id());
  for (const std::string& name : sources) {
    const proto::HostRecord* host = cluster_.ledger.hosts.find(name);
    if (host == nullptr || !cluster_.racks.live(name)) continue;
    proto::Tally::Source& source = *request.add_sources();
    source.set_name(name);
    source.set_address(host->address());
  }
  return request;
}

// The count is exact if the rack has forgotten nothing, or if the sources know all that arrived.
bool Drain::is_exact(const std::string& rack, const proto::TallyReply& tally) const {
  const std::set<uint64_t> witnessed(tally.witnessed().begin(), tally.witnessed().end());
  const auto is_known = [&](const proto::MoveRecord* move) {
    return witnessed.contains(move->id()) && move->has_account() &&
           move->account().pages().lost_in_flight() == 0;
  };
  return !may_have_lost_record(rack) || std::ranges::all_of(moves_into(rack), is_known);
}

Task<> Drain::close() {
  api::Drain resends;
  if (may_have_resent()) {
    Group counting;
    for (const auto& rack : entered_) counting.start(count_resends(rack, resends));
    co_await counting.join();
  }
  // Judged on the ledger as it is now, and written only if the record is still the same.
  const etcd::Revision revision = cluster_.ledger.drains.revision(id());
  const auto* current = cluster_.ledger.drains.find(id());
  if (current == nullptr || current->state() != record_.state() || !blocked_on().empty()) co_return;
  proto::DrainRecord record = *current;

  api::Drain summary = progress(record);
  summary.MergeFrom(resends);
  const bool empty = std::ranges::all_of(cluster_.records.hosts_in(record), [&](const auto& host) {
    return cluster_.ledger.guests_of(host).empty();
  });
  const bool cancelled = record.state() == proto::DrainRecord::CANCELLING;
  if (!empty && !cancelled && summary.moves().refused() == 0) co_return;
  record.set_result(cancelled ? proto::DrainRecord::CANCELLED
                    : empty   ? proto::DrainRecord::DRAINED
                              : proto::DrainRecord::INCOMPLETE);
  record.set_state(proto::DrainRecord::FINISHED);
  record.clear_vault_key();  // from now on a log's key lasts only as long as an image in it
  summary.set_state(record.state());
  summary.set_result(record.result());
  const bool safe = why_not_safe(cluster_.records, record).empty();
  summary.set_safe_to_switch_off(safe);
  summary.set_seconds_left(0);
  summary.clear_stragglers();
  summary.mutable_forecasts()->Add(forecast_.history().begin(), forecast_.history().end());
  record.set_summary(summary.SerializeAsString());

  etcd::Transaction transaction;
  cluster_.ledger.drains.put(transaction, id(), revision, record);
  const Event event{.kind = "finished",
                    .subject = listed(record.places()),
                    .drain = id(),
                    .text = fmt::format("{} of {} guests moved in {:.1f} s; {} to switch off",
                                        summary.moves().committed(), summary.moves().guests(),
                                        summary.elapsed_seconds(), safe ? "safe" : "NOT safe")};
  co_await cluster_.term.write(std::move(transaction), event);
}

Task<> Drain::count_resends(std::string rack, api::Drain& summary) {
  for (const Time give_up = now() + kTallyPatience; !cluster_.term.over();) {
    try {
      const Time asked = now();
      const auto reply =
          co_await cluster_.racks.ask<proto::TallyReply>(rack, tally_of(rack), kTallyTimeout);
      co_await cluster_.racks.refresh(rack);  // the lead may have lost a host just before
      // A host that has come back meanwhile may know of more.
      if (cluster_.racks.last_failure_at(rack) > asked && now() < give_up) continue;
      for (const auto& [cause, pages] : reply.resent()) {
        (*summary.mutable_resent_by_cause())[cause] += pages;
        summary.set_resent(summary.resent() + pages);
      }
      if (!is_exact(rack, reply)) summary.add_uncounted_racks(rack);
      co_return;
    } catch (const Error& error) {
      if (now() >= give_up) {
        spdlog::warn("counting resends into rack {}: {} (drain={})", rack, error.what(), id());
        summary.add_uncounted_racks(rack);
        co_return;
      }
    }
    co_await sleep(100ms);
  }
}

void Drain::reclaim_space() const {
  for (const auto& rack : entered_) {
    for (const auto& host : cluster_.records.hosts_in(rack)) cluster_.racks.request_reconcile(host);
  }
}

}  // namespace gangway::control
