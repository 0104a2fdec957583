#include "control/drain/report.h"

#include <cmath>

#include "control/fleet/inactive_domains.h"
#include "control/state/routes.h"
#include "control/state/staging_record.h"
#include "ledger/rules/bounded_lists.h"

namespace gangway::control {
namespace {

// A move's last pause, by all that is known of it. Without the source's statistics it may have been
// longer.
uint64_t pause_us_of(const proto::MoveRecord& move) {
  return std::max({move.stats().pause_us(), move.held_us(), move.outlasting_pause_us()});
}

api::Pauses summarise_pauses(std::vector<uint64_t> microseconds) {
  api::Pauses pauses;
  if (microseconds.empty()) return pauses;
  std::ranges::sort(microseconds);
  const auto nearest_rank = [&](double share) {
    return microseconds[std::ceil(share * microseconds.size()) - 1] / 1e3;
  };
  pauses.set_p50_ms(nearest_rank(0.5));
  pauses.set_p99_ms(nearest_rank(0.99));
  pauses.set_max_ms(nearest_rank(1));
  return pauses;
}

// Only committed moves save anything. `wire_bytes` is what all attempts have sent.
api::Savings savings_of(const proto::PageCounts& pages, uint64_t memory_bytes,
                        uint64_t wire_bytes) {
  const uint64_t crossed = pages.crossed() * kPageSize;
  api::Savings savings;
  savings.set_memory_bytes(memory_bytes);
  savings.set_zero_bytes(pages.zero() * kPageSize);
  savings.set_host_bytes(pages.found_on_host() * kPageSize);
  savings.set_rack_bytes(pages.found_in_rack() * kPageSize);
  const uint64_t plainly_compressed = pages.page_bytes() + pages.similarity_saved_bytes();
  savings.set_compression_bytes(crossed - std::min(crossed, plainly_compressed));
  savings.set_similarity_bytes(pages.similarity_saved_bytes());
  // A page that had changed before it was pulled was offered twice, but arrived only once.
  const uint64_t arrived = pages.found_on_host() + pages.found_in_rack() + pages.crossed();
  const uint64_t in_vain = pages.offered() - std::min(pages.offered(), arrived);
  savings.set_rewritten_bytes((std::max(pages.offered_again(), in_vain) - in_vain) * kPageSize);
  savings.set_retried_bytes(wire_bytes - pages.wire_bytes());
  savings.set_wire_bytes(wire_bytes);
  return savings;
}

// Adds what the moves did to their guests. A source may tell of that after the drain has ended, so
// this is worked out for each answer. The largest figures stand even if a record becomes
// unreadable.
void add_pauses(const Records& records, api::Drain& progress) {
  std::vector<uint64_t> pauses;
  uint32_t over_limit = 0, cancelled = 0, broken_promises = 0, unseen = 0;
  for (const auto& name : records.moves_of(progress.id())) {
    const proto::MoveRecord& move = *records.ledger.moves.find(name);
    const proto::MoveStats& stats = move.stats();
    const size_t earlier = pauses.size();
    if (pause_us_of(move) > 0) pauses.push_back(pause_us_of(move));
    pauses.insert(pauses.end(), stats.cancelled_pause_us().begin(),
                  stats.cancelled_pause_us().end());
    const uint64_t limit =
        stats.max_pause_us() > 0 ? stats.max_pause_us() : progress.max_pause_us();
    over_limit += std::count_if(pauses.begin() + earlier, pauses.end(),
                                [&](uint64_t us) { return us > limit; });
    cancelled += stats.cancelled_pause_us_size();
    unseen += move.pause_end_unseen();
    broken_promises += stats.pause().pages_wrongly_unread() > 0;
    progress.set_worst_slowdown(std::max(progress.worst_slowdown(), stats.slowdown()));
  }
  auto& totals = *progress.mutable_moves();
  totals.set_pauses_over_limit(std::max(totals.pauses_over_limit(), over_limit));
  totals.set_pauses_cancelled(std::max(totals.pauses_cancelled(), cancelled));
  totals.set_pauses_unseen(std::max(totals.pauses_unseen(), unseen));
  totals.set_broken_promises(std::max(totals.broken_promises(), broken_promises));
  const api::Pauses summary = summarise_pauses(std::move(pauses));
  if (summary.max_ms() >= progress.pause().max_ms()) *progress.mutable_pause() = summary;
}

// A domain's move also covers its display's memory and its firmware. Those are mostly zeros, and to
// count them as saved would make the shares of its memory add up to more than the whole.
uint64_t count_zeros_beside_memory(const proto::MoveRecord& move) {
  const proto::PageCounts& pages = pages_of(move);
  const uint64_t all = pages.zero() + pages.offered();
  const uint64_t own =
      move.domain().definition().memory_bytes() / kPageSize + pages.offered_again();
  return std::min(pages.zero(), all - std::min(all, own));
}

void add_moves(const Records& records, api::Drain& progress) {
  auto& totals = *progress.mutable_moves();
  uint64_t memory = 0;
  proto::PageCounts committed;
  totals.set_unreadable(records.unreadable_moves_of(progress.id()));
  for (const auto& name : records.moves_of(progress.id())) {
    const proto::MoveRecord& move = *records.ledger.moves.find(name);
    const proto::MoveStats& stats = move.stats();
    totals.set_without_stats(totals.without_stats() + !move.has_stats());
    add_counts(*progress.mutable_pages(), pages_of(move));
    const proto::PauseStats& pause = stats.pause();
    if (move.outcome() == proto::MoveRecord::REDIRECTED) {
      totals.set_redirected(totals.redirected() + 1);
      continue;
    }
    if (move.outcome() != proto::MoveRecord::COMMITTED) {
      totals.set_aborted(totals.aborted() + 1);
      totals.set_devices_wrote(totals.devices_wrote() +
                               (move.abort_cause() == proto::MoveRecord::DEVICE_WROTE));
      continue;
    }
    add_counts(committed, pages_of(move));
    totals.set_committed(totals.committed() + 1);
    totals.set_read_in_full(totals.read_in_full() +
                            (pause.source().read_all() || pause.destination().read_all()));
    if (move.has_domain()) {
      memory += move.domain().definition().memory_bytes();
      committed.set_zero(committed.zero() - count_zeros_beside_memory(move));
    } else if (const auto* guest = records.ledger.guests.find(move.guest())) {
      memory += guest->definition().memory_bytes();
    }
  }
  *progress.mutable_savings() = savings_of(committed, memory, progress.pages().wire_bytes());
}

std::vector<const proto::EventRecord*> restarts_in(const Records& records, const std::string& id) {
  std::vector<const proto::EventRecord*> restarts;
  for (const auto& [name, stored] : records.events.readable()) {
    const proto::EventRecord& event = stored.record;
    if (event.drain() == id && (event.kind() == kRestored || event.kind() == kRebooted)) {
      restarts.push_back(&event);
    } else if (event.drain() == id && event.kind() == kNotStarted) {
      const auto in_vain = std::ranges::find(restarts.rbegin(), restarts.rend(), event.subject(),
                                             &proto::EventRecord::subject);
      if (in_vain != restarts.rend()) restarts.erase(std::next(in_vain).base());
    }
  }
  return restarts;
}

api::SlowedGuest describe_slowed(const Records& records, const proto::MoveRecord& move) {
  const proto::MoveStats& stats = move.stats();
  const proto::GuestRecord* emulated = records.ledger.guests.find(move.guest());
  api::SlowedGuest slowed;
  slowed.set_guest(move.guest());
  slowed.set_tenant(move.has_domain() || emulated == nullptr ? move.domain().definition().tenant()
                                                             : emulated->definition().tenant());
  slowed.set_move(move.id());
  slowed.set_from_unix_ms(stats.throttled_from_unix_ms());
  slowed.set_until_unix_ms(stats.throttled_until_unix_ms());
  slowed.set_seconds(stats.throttled_us() / 1e6);
  slowed.set_throttle(stats.throttled());
  slowed.set_slowdown(stats.slowdown());
  slowed.set_reason(stats.throttle_reason());
  return slowed;
}

}  // namespace

const proto::PageCounts& pages_of(const proto::MoveRecord& move) {
  return move.has_stats() ? move.stats().pages() : move.received();
}

void add_counts(google::protobuf::Message& sum, const google::protobuf::Message& more) {
  const auto* fields = sum.GetReflection();
  for (int i = 0; i < sum.GetDescriptor()->field_count(); ++i) {
    const auto* field = sum.GetDescriptor()->field(i);
    if (field->cpp_type() == google::protobuf::FieldDescriptor::CPPTYPE_UINT32) {
      fields->SetUInt32(&sum, field,
                        fields->GetUInt32(sum, field) + fields->GetUInt32(more, field));
    } else {
      fields->SetUInt64(&sum, field,
                        fields->GetUInt64(sum, field) + fields->GetUInt64(more, field));
    }
  }
}

api::Drain summarise(const Records& records, const proto::DrainRecord& drain) {
  api::Drain progress;
  progress.set_id(drain.gang().id());
  progress.set_state(drain.state());
  progress.set_kind(drain.kind());
  for (std::string& subject : subjects_of(drain)) progress.add_places(std::move(subject));
  progress.set_trial(drain.has_trial());
  *progress.mutable_to() = destinations_of(drain);
  *progress.mutable_first() = drain.first();
  if (drain.has_staging()) *progress.mutable_staged() = summarise_staging(records, drain);
  progress.set_cap_bits_per_second(drain.cap_bits_per_second());
  progress.set_max_pause_us(drain.gang().max_pause_us());
  if (drain.gang().has_max_slowdown()) progress.set_max_slowdown(drain.gang().max_slowdown());
  progress.set_dedup(drain.gang().dedup());
  progress.set_cpu_cores(drain.gang().cpu_cores());
  progress.set_compress(drain.gang().compress());
  progress.set_verify_full(drain.gang().verify_full());
  progress.set_started_by(drain.started_by());
  progress.set_reason(drain.reason());
  progress.set_deadline_seconds(drain.deadline_seconds());
  progress.set_stalled_on(drain.stalled_on());
  progress.set_started_unix_ms(drain.started_unix_ms());
  progress.set_elapsed_seconds(std::max<int64_t>(0, unix_ms() - drain.started_unix_ms()) / 1e3);
  add_moves(records, progress);
  add_pauses(records, progress);
  const auto restarts = restarts_in(records, progress.id());
  const auto restored = std::ranges::count(restarts, kRestored, &proto::EventRecord::kind);
  progress.mutable_moves()->set_restored(restored);
  progress.mutable_moves()->set_rebooted(restarts.size() - restored);
  return progress;
}

void judge_deadline(api::Drain& progress) {
  progress.set_misses_deadline(progress.deadline_seconds() > 0 &&
                               progress.elapsed_seconds() + progress.seconds_left() >
                                   progress.deadline_seconds());
}

api::Drain final_progress(const ClusterView& cluster, const proto::DrainRecord& drain,
                          const SafetyEvidence& evidence) {
  api::Drain progress;
  if (!progress.ParseFromString(drain.summary())) {
    throw Error(Error::kCorrupt, "the summary of drain {} is unreadable", drain.gang().id());
  }
  add_pauses(cluster.records, progress);
  judge_deadline(progress);
  *progress.mutable_left_inactive() = progress.inactive_domains();
  const size_t left = progress.left_inactive_size();
  ledger::note_total(progress, "left_inactive", left,
                     left + ledger::count_unlisted(progress, "inactive_domains", left));
  update_inactive_domains(cluster, drain, progress);
  std::string reason = why_not_safe(cluster, drain, evidence);
  // Only the transaction that closes a drain shuts out the writes that are still on their way.
  if (reason.empty() && !progress.safe_to_switch_off()) {
    reason = progress.not_safe_because().empty() ? "this drain did not empty it"
                                                 : "when it ended, " + progress.not_safe_because();
  }
  progress.set_safe_to_switch_off(reason.empty());
  progress.set_not_safe_because(std::move(reason));
  return progress;
}

bool has_news_since_start_of(const Records& records, const std::string& drain,
                             const std::string& later) {
  const proto::DrainRecord* record = records.ledger.drains.find(later);
  return record != nullptr && std::ranges::any_of(records.moves_of(drain), [&](const auto& name) {
           return records.ledger.moves.revision(name) > record->started_after();
         });
}

proto::MoveRecord as_reported(proto::MoveRecord move) {
  move.set_known_pause_us(pause_us_of(move));
  if (move.has_stats()) move.clear_received();
  if (move.outcome() == proto::MoveRecord::COMMITTED)
    move.set_abort_cause(proto::MoveRecord::NOT_ABORTED);
  return move;
}

api::Report make_report(const Records& records, api::Drain progress) {
  api::Report report;
  for (const auto& name : records.moves_of(progress.id())) {
    const proto::MoveRecord& move = *records.ledger.moves.find(name);
    *report.add_moves() = as_reported(move);
    if (move.stats().throttled() > 0) *report.add_slowed() = describe_slowed(records, move);
  }
  std::sort(report.mutable_slowed()->pointer_begin(), report.mutable_slowed()->pointer_end(),
            [](const auto* a, const auto* b) { return a->from_unix_ms() < b->from_unix_ms(); });
  std::sort(
      report.mutable_moves()->pointer_begin(), report.mutable_moves()->pointer_end(),
      [](const auto* a, const auto* b) { return a->decided_unix_ms() < b->decided_unix_ms(); });
  for (const auto* event : restarts_in(records, progress.id())) *report.add_restarts() = *event;
  *report.mutable_drain() = std::move(progress);
  return report;
}

}  // namespace gangway::control
