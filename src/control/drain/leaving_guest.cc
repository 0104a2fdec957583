#include "control/drain/leaving_guest.h"

namespace gangway::control {

void LeavingGuest::note_open(const proto::OpenedMove& opened) {
  destination = opened.destination();
  if (std::exchange(move, opened.id()) == opened.id()) return;
  share_left = 1;
  sent_bytes = throttle = writes_now = 0;
  has_sent_cold_pages = false;
  awaits_destination_since.reset();
  pace = {};
  if (order.id() != move) ordered_at = now();
  if (redirect && redirect->order.id() == move) {
    core_bytes = redirect->order.core_bytes();
    disk_reservation = redirect->disk_reservation;
  }
  redirect.reset();
}

void LeavingGuest::note_abort(const proto::MoveRecord& move, bool undisturbed) {
  const bool avoid = retry.note_abort(move, is_solo_retry && move.id() == order.id(), undisturbed);
  if (avoid && stage == Stage::kWaiting) destination.clear();
}

// A fast writer has as many pages left after each round as before it.
double LeavingGuest::bytes_left() const {
  constexpr double kLeastLeft = 0.05;  // of what it has sent, if the plan was too low
  if (stage != Stage::kMoving) return core_bytes;
  if (!writes_fast) return core_bytes * share_left;
  return std::max(core_bytes - sent_bytes, kLeastLeft * sent_bytes);
}

void LeavingGuest::note_pause_unfit(const std::string& reason) {
  pause_unfit = reason;
  pause_unfit_since =
      reason.empty() ? std::nullopt : std::optional(pause_unfit_since.value_or(now()));
}

std::string LeavingGuest::why_no_place() const {
  if (!may_fit_later) return no_place;
  return no_place + "; see `gangway status` and remove the cause, or allow another rack";
}

std::string LeavingGuest::refusal() const {
  if (stage == Stage::kDown && !start_error.empty())
    return "it could not be restarted: " + start_error;
  if (stage != Stage::kWaiting) return "";
  if (pause_unfit_since) return now() >= *pause_unfit_since + kPauseUnfitWait ? pause_unfit : "";
  if (retry.given_up()) return retry.why_given_up();
  return may_fit_later ? "" : no_place;
}

}  // namespace gangway::control
