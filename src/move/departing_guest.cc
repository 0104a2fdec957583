#include "move/departing_guest.h"

#include <spdlog/spdlog.h>

#include "move/pause_note.h"

namespace gangway::move {

Task<> DepartingGuest::set_throttle(double share) {
  if (share == 0 && throttle_ == 0) co_return;
  throttle_ = share;
  const Time from = now(), until = slowdown_.may_last_until(from, share);
  if (until == from) share = 0;
  if (share > 0 && stats_.throttled() == 0) {
    stats_.set_throttled_from_unix_ms(unix_ms());
    stats_.set_throttle_reason(fmt::format("it wrote {}/s, faster than its move could send",
                                           format_bytes(guest_.dirty_bytes_per_second())));
  }
  stats_.set_throttled(std::max(stats_.throttled(), share));
  slowdown_.note_throttle(from, share, until);
  record_slowdown();
  co_await blocking().run([&] { guest_.vmm().departure().set_throttle(share, until); });
}

void DepartingGuest::record_slowdown() {
  if (stats_.throttled() == 0) return;
  SlowdownMeter so_far = slowdown_;
  so_far.note_throttle(now(), 0);
  stats_.set_slowdown(so_far.worst());
  stats_.set_throttled_us(to_microseconds(so_far.time_throttled()));
  stats_.set_throttled_until_unix_ms(
      std::max(stats_.throttled_from_unix_ms(), unix_ms() - (now() - so_far.last_end()) / 1ms));
}

Task<bool> DepartingGuest::approach_pause() {
  paused_at_ = co_await blocking().run([&] { return guest_.vmm().departure().approach_pause(); },
                                       Priority::kUrgent);
  if (is_paused()) note_throttle_ended();
  co_return is_paused();
}

void DepartingGuest::note_throttle_ended() {
  slowdown_.note_throttle(now(), 0);
  record_slowdown();
}

void DepartingGuest::note_may_be_paused() { paused_at_ = paused_at(); }

void DepartingGuest::note_saved() {
  const std::optional<Time> stopped = guest_.vmm().departure().stopped_at();
  if (stopped > paused_at_ && stopped < now()) paused_at_ = stopped;
}

void DepartingGuest::record_pause() {
  const uint64_t pause = to_microseconds(now() - paused_at() + budget_.quiet_stops());
  stats_.set_pause_us(std::max(stats_.pause_us(), pause));
}

void DepartingGuest::note_lasting_pause(uint64_t move) const {
  PauseNote{move, paused_at() - budget_.quiet_stops()}.write(directory_);
}

Task<> DepartingGuest::resume() {
  note_throttle_ended();
  const auto undo = [&] {
    PauseNote::renew(directory_);
    if (throttle_ > 0) guest_.vmm().departure().set_throttle(0, {});
    guest_.vmm().departure().cancel();
    if (is_paused()) guest_.vmm().resume();
  };
  if (const auto error = co_await try_await(blocking().run(undo, Priority::kUrgent))) {
    co_return spdlog::error("resuming: {}: guest={}", error->what(), guest_.name());
  }
  if (is_paused()) record_pause();
  PauseNote::remove(directory_);
  guest_.note_pause(guest::LocalGuest::Pause::kNone);
  paused_at_.reset();
  throttle_ = 0;
}

}  // namespace gangway::move
