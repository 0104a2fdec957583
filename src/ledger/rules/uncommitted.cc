#include "ledger/rules/uncommitted.h"

#include "base/error.h"
#include "base/lists.h"
#include "ledger/rules/proofs.h"

namespace gangway::ledger {
namespace {

using proto::ChangeGuest;
using proto::GuestRecord;
using proto::MoveRecord;

Effect end_move(const GuestRecord& guest, MoveRecord::Outcome outcome, int64_t unix_ms) {
  GANGWAY_CHECK(guest.has_uncommitted());
  Effect effect{.guest = guest, .move = guest.uncommitted().move()};
  effect.guest->clear_uncommitted();
  effect.move->set_outcome(outcome);
  effect.move->set_decided_unix_ms(unix_ms);
  include_hold_in_pause(*effect.move);
  return effect;
}

// Whether the destination of this uncommitted move is calling, in the boot in which it took the
// guest. After a later boot its disk may be another.
bool is_from_destination(const GuestRecord& guest, const auto& request, const RequestContext& in) {
  if (!is_uncommitted(guest, request.id()) || !guest.has_image()) return false;
  require_caller(guest.owner(), guest, in);
  return request.boot_id() == guest.boot_id() && request.boot_id() == in.caller_boot_id;
}

Effect synced(GuestRecord guest, const ChangeGuest::ImageSynced& synced, const RequestContext& in) {
  if (!is_from_destination(guest, synced, in)) return {};
  if (synced.held_us() != 0)
    guest.mutable_uncommitted()->mutable_move()->set_held_us(synced.held_us());
  if (guest.uncommitted().replicas().empty()) return end_wait_for_resume(guest, in.unix_ms);
  guest.mutable_uncommitted()->clear_awaits_resume();
  return end_first_sync(guest, {synced.hosts().begin(), synced.hosts().end()}, in.unix_ms);
}

Effect image_lost(const GuestRecord& guest, const ChangeGuest::ImageLost& lost,
                  const RequestContext& in) {
  if (!is_from_destination(guest, lost, in)) return {};
  if (guest.state() != GuestRecord::RUNNING || !guest.image().hosts().empty()) return {};
  return abort_uncommitted(
      guest, MoveRecord::FAULT,
      "its image was damaged before it was saved; the guest runs on " + guest.owner(), in.unix_ms);
}

Effect checked(GuestRecord guest, const ChangeGuest::SourceChecked& checked,
               const RequestContext& in) {
  if (!is_uncommitted(guest, checked.id())) return {};
  MoveRecord& move = *guest.mutable_uncommitted()->mutable_move();
  require_caller(move.source(), guest, in);
  if (move.has_stats()) return {};
  if (checked.has_stats()) *move.mutable_stats() = checked.stats();
  move.set_source_check(checked.check() == MoveRecord::CHECKED ? checked.check()
                                                               : MoveRecord::SKIPPED);
  return commit_if_ready(std::move(guest), in.unix_ms);
}

bool keeps(const proto::Image& image, const std::string& host) {
  return has(image.hosts(), host) || has(image.wanted(), host);
}

}  // namespace

bool is_record_of(const GuestRecord& guest, uint64_t move) {
  return move != 0 && (guest.move().id() == move || is_uncommitted(guest, move));
}

bool is_uncommitted(const GuestRecord& guest, uint64_t move) {
  return guest.has_uncommitted() && guest.uncommitted().move().id() == move;
}

bool awaits_arrival(const GuestRecord& guest) { return guest.uncommitted().awaits_arrival(); }

bool is_saved(const GuestRecord& guest) {
  return std::cmp_greater_equal(guest.image().hosts_size(), guest.uncommitted().copies());
}

const proto::Image* committed_image(const GuestRecord& guest) {
  if (!guest.has_uncommitted()) return guest.has_image() ? &guest.image() : nullptr;
  return guest.uncommitted().has_previous_image() ? &guest.uncommitted().previous_image() : nullptr;
}

std::vector<const proto::Image*> images_of(const GuestRecord& guest) {
  std::vector<const proto::Image*> images;
  if (guest.has_image()) images.push_back(&guest.image());
  if (guest.uncommitted().has_previous_image()) images.push_back(committed_image(guest));
  return images;
}

proto::HostAssignments one_record_per_image(proto::HostAssignments assignments) {
  for (int i = 0, guests = assignments.guests_size(); i < guests; ++i) {
    if (!assignments.guests(i).uncommitted().has_previous_image()) continue;
    GuestRecord previous = assignments.guests(i);
    *previous.mutable_image() = previous.uncommitted().previous_image();
    previous.clear_uncommitted();
    *assignments.add_guests() = std::move(previous);
  }
  return assignments;
}

bool is_owner_who_may_read(const GuestRecord& guest, const std::string& host) {
  return host == guest.owner() && (guest.state() == GuestRecord::RESTORING ||
                                   is_log_of(guest.image().log(), guest.image().gang(), host));
}

bool has_part_in_image(const GuestRecord& guest, const std::string& host) {
  if (!guest.has_image()) return false;
  if (keeps(guest.image(), host)) return true;
  if (!guest.has_uncommitted()) return is_owner_who_may_read(guest, host);
  return host == guest.owner() || has(guest.uncommitted().replicas(), host);
}

void hide_others_images(GuestRecord& guest, const std::string& host) {
  const bool hide = guest.has_image() && !has_part_in_image(guest, host);
  if (!guest.has_uncommitted()) {
    if (hide) guest.mutable_image()->clear_key();
    return;
  }
  proto::UncommittedMove& uncommitted = *guest.mutable_uncommitted();
  if (!keeps(uncommitted.previous_image(), host)) uncommitted.clear_previous_image();
  if (hide) guest.clear_image();
}

Effect apply_to_uncommitted(const GuestRecord& guest, const ChangeGuest& change,
                            const RequestContext& in) {
  if (change.has_synced()) return synced(guest, change.synced(), in);
  if (change.has_image_lost()) return image_lost(guest, change.image_lost(), in);
  return checked(guest, change.checked(), in);
}

Effect end_arrival(GuestRecord guest, const ChangeGuest::Report& report, int64_t unix_ms) {
  const bool never_ran = report.what() == ChangeGuest::Report::NEVER_RAN;
  if (never_ran && !guest.definition().has_libvirt()) return undo_handover(guest, "", unix_ms);
  // A domain whose arrival has been reported has run.
  if (!awaits_arrival(guest) || guest.state() != GuestRecord::RUNNING) return {};
  guest.mutable_uncommitted()->mutable_move()->set_held_us(report.held_us());
  guest.mutable_uncommitted()->mutable_move()->set_pause_end_unseen(report.pause_end_unseen());
  if (never_ran) return undo_handover(guest, report.reason(), unix_ms);
  if (report.what() == ChangeGuest::Report::DIED_ON_ARRIVAL &&
      !guest.definition().libvirt().is_shut_off()) {
    guest.set_state(GuestRecord::STOPPED);
    const std::string reason = fmt::format("it ended as it arrived, and is shut off on {}: {}",
                                           guest.owner(), report.reason());
    return abort_uncommitted(guest, MoveRecord::FAULT, shortened(reason), unix_ms);
  }
  guest.mutable_uncommitted()->clear_awaits_arrival();
  return commit_if_ready(std::move(guest), unix_ms);
}

void include_hold_in_pause(MoveRecord& move) {
  if (!move.has_stats() || move.held_us() == 0) return;
  const proto::PauseStats& pause = move.stats().pause();
  // The source counts until it has heard of the end, which is right only if its own copy runs on.
  const uint64_t at_source = move.outcome() == MoveRecord::COMMITTED ? 0 : move.stats().pause_us();
  move.mutable_stats()->set_pause_us(
      std::max(at_source, pause.quiet_stop_us() + pause.root_sent_us() + move.held_us()));
}

Effect end_wait_for_resume(GuestRecord guest, int64_t unix_ms) {
  if (!guest.uncommitted().awaits_resume()) return {};
  guest.mutable_uncommitted()->clear_awaits_resume();
  return commit_if_ready(std::move(guest), unix_ms);
}

Effect commit_if_ready(GuestRecord guest, int64_t unix_ms) {
  if (guest.uncommitted().awaits_resume()) return {.guest = std::move(guest)};
  if (awaits_arrival(guest)) return {.guest = std::move(guest)};
  const bool checked = guest.uncommitted().move().source_check() != MoveRecord::NO_CHECK;
  if (is_saved(guest) && checked) return end_move(guest, MoveRecord::COMMITTED, unix_ms);
  return {.guest = std::move(guest)};
}

Effect end_first_sync(const GuestRecord& guest, const std::vector<std::string>& synced,
                      int64_t unix_ms) {
  if (guest.uncommitted().replicas().empty()) return {};
  GuestRecord next = guest;
  next.mutable_uncommitted()->clear_replicas();
  proto::Image& image = *next.mutable_image();
  for (const std::string& host : guest.uncommitted().replicas()) {
    has(synced, host) ? image.add_hosts(host) : image.add_wanted(host);
  }
  return commit_if_ready(std::move(next), unix_ms);
}

Effect end_source_check(const GuestRecord& guest, MoveRecord::SourceCheck check, int64_t unix_ms) {
  if (guest.uncommitted().move().source_check() != MoveRecord::NO_CHECK) return {};
  GuestRecord next = guest;
  next.mutable_uncommitted()->mutable_move()->set_source_check(check);
  return commit_if_ready(std::move(next), unix_ms);
}

Effect abort_uncommitted(const GuestRecord& guest, MoveRecord::AbortCause abort_cause,
                         const std::string& reason, int64_t unix_ms) {
  Effect effect = end_move(guest, MoveRecord::ABORTED, unix_ms);
  effect.move->set_abort_cause(abort_cause);
  effect.move->set_reason(reason);
  effect.guest->clear_image();
  if (const proto::Image* image = committed_image(guest)) *effect.guest->mutable_image() = *image;
  return effect;
}

Effect return_to_source(const GuestRecord& guest, const std::string& reason, int64_t unix_ms) {
  Effect effect = abort_uncommitted(guest, MoveRecord::FAULT, reason, unix_ms);
  effect.guest->set_state(GuestRecord::RUNNING);
  effect.guest->clear_restart();
  effect.guest->clear_last_error();
  effect.guest->set_owner(guest.uncommitted().move().source());
  effect.guest->set_boot_id(guest.uncommitted().source_boot_id());
  effect.guest->set_instance(guest.uncommitted().source_instance());
  effect.guest->set_epoch(guest.epoch() + 1);
  return effect;
}

Effect return_shut_off(const GuestRecord& guest, const std::string& why, int64_t unix_ms) {
  if (!guest.definition().has_libvirt() || !guest.has_uncommitted()) return {};
  const std::string reason = fmt::format("it was lost on {}, and is shut off on {}: {}",
                                         guest.owner(), guest.uncommitted().move().source(), why);
  Effect effect = return_to_source(guest, shortened(reason), unix_ms);
  effect.guest->set_state(GuestRecord::STOPPED);
  return effect;
}

Effect undo_handover(const GuestRecord& guest, const std::string& why, int64_t unix_ms) {
  if (!guest.has_uncommitted() || guest.state() != GuestRecord::RUNNING) return {};
  const std::string reason = why.empty()
                                 ? "the destination's instance died before it ran"
                                 : fmt::format("{} could not run it: {:.300}", guest.owner(), why);
  Effect effect = return_to_source(guest, reason, unix_ms);
  effect.move->clear_handed_over_unix_ms();
  effect.move->set_abort_cause(MoveRecord::HANDOVER_UNDONE);
  return effect;
}

}  // namespace gangway::ledger
