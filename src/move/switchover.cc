#include "move/switchover.h"

#include "move/device_state.h"

namespace gangway::move {

constexpr Duration kLookForSilence = 50ms;

Task<bool> Switchover::stop_and_copy(Time paused_at, Time deadline) {
  began_ = paused_at;
  const auto pause = [&] {
    guest_.note_pause(guest::LocalGuest::Pause::kForMove);  // no sooner: the threads may hang
    guest_.vmm().departure().pause();
  };
  if (guest_.definition().has_libvirt()) head_start_.start(send_while_stopping());
  const auto error = co_await try_await(blocking().run(pause, Priority::kUrgent));
  has_stopped_ = true;
  if (error) {
    pages_.fail(*error);
    co_await try_await(head_start_.join());
    throw Error(*error);
  }
  stats_.set_stopped_us(elapsed_us());
  const Time reading_began = now();
  work_.start([this, deadline]() -> Task<> {
    TaskGroup both;
    both.start(check_destination(deadline));
    both.start(send_final_pages());
    if (disks_ != nullptr) both.start(disks_->send_in_pause());
    failure_ = co_await try_await(both.join());
    if (phase_ == Phase::kCopying) phase_ = Phase::kCopied;
    changed_.notify();
  });
  // The limit may be longer than the failure timeout.
  while (phase_ != Phase::kCopied && now() < deadline && !destination_.is_silent())
    co_await changed_.wait(std::min(deadline, now() + kLookForSilence));
  // The devices may go on once they are saved, so no page may be read after that.
  if (phase_ == Phase::kCopied && !failure_ && now() < deadline) {
    destination_.outwait_silence(false);
    failure_ = co_await try_await(save_device_state(deadline));
  }

  if (phase_ != Phase::kCopied || now() >= deadline) {
    if (stats_.source_read_us() == 0 && verifier_.doubt()) slow_read_ = now() - reading_began;
    phase_ = Phase::kCancelled;
    verifier_.set_cancelled(true);
    work_.start(cancel_at_destination(deadline - paused_at));
    co_return false;
  }
  if (failure_) throw Error(*failure_);
  co_return true;
}

// QEMU needs some milliseconds from the stop of the processors until its devices are held still.
// The scan after that shows whatever they have written meanwhile. A longer scan would delay it.
Task<> Switchover::send_while_stopping() {
  constexpr Duration kShortestStop = 5ms;
  if (!has_stopped_ && guest_.tracker().fastest_scan() < kShortestStop)
    co_await guest_.scan(Priority::kUrgent);
  co_await pages_.send([&](PageNumber) {
    early_pages_ += !has_stopped_;  // at once, since the scan may end before all are offered
    return !has_stopped_;
  });
  co_await pages_.all_accepted();
}

void Switchover::count_from(Time paused_at) {
  const uint64_t shift = to_microseconds(paused_at - std::exchange(began_, paused_at));
  const auto shifted = [&](uint64_t us) { return std::max(us, shift + 1) - shift; };
  stats_.set_stopped_us(shifted(stats_.stopped_us()));
  stats_.set_scanned_us(shifted(stats_.scanned_us()));
  stats_.set_pages_sent_us(shifted(stats_.pages_sent_us()));
  stats_.set_source_read_us(shifted(stats_.source_read_us()));
  stats_.set_destination_read_us(shifted(stats_.destination_read_us()));
  stats_.set_state_saved_us(shifted(stats_.state_saved_us()));
}

PrecopyPolicy::LatePause Switchover::work_of_writes() const {
  return {.final_pages = stats_.final_pages() + unseen_pages_,
          .pages_to_read = pages_to_read_,
          .took = writes_done_after_};
}

Task<> Switchover::wind_down() {
  co_await work_.join();
  verifier_.set_cancelled(false);
}

// A destination that has not answered may be reading, or may have been cut off or stopped. Only it
// can tell, and a slow read is held against the guest's next moves.
Task<> Switchover::cancel_at_destination(Duration limit) {
  const bool was_awaited = stats_.destination_read_us() == 0 && verifier_.doubt();
  const auto cancel = [&]() -> Task<> {
    const auto reply =
        co_await destination_.call<proto::SwitchoverCancelled>(proto::CancelSwitchover(), limit);
    const Duration read = std::min<uint64_t>(reply.read_us(), to_microseconds(limit)) * 1us;
    if (was_awaited) slow_read_ = std::max(slow_read_, read);
  };
  was_answered_ = !co_await try_await(cancel());
}

Task<> Switchover::check_destination(Time deadline) {
  *stats_.mutable_destination() =
      bounded(co_await destination_.call<proto::Verification>(proto::Pausing(), deadline - now()));
  stats_.set_destination_read_us(elapsed_us());
}

Task<> Switchover::save_device_state(Time deadline) {
  const auto save = [&] { device_state_ = guest_.vmm().departure().save_device_state(); };
  co_await blocking().run(save, Priority::kUrgent);
  stats_.set_state_saved_us(elapsed_us());
  TaskGroup both;
  both.start([&]() -> Task<> {
    packed_state_ = co_await send_device_state(destination_, device_state_, deadline);
  });
  both.start([&]() -> Task<> {
    const auto hash = [&] { return page::sha256(as_bytes(device_state_)); };
    state_digest_ = co_await compute().run(hash, Priority::kUrgent);
    root_ = co_await guest_.table().root_with_digest(state_digest_, Priority::kUrgent);
  });
  co_await both.join();
}

// The last scan says which pages to send first. Only the verifier says that none is left.
Task<> Switchover::send_final_pages() {
  TaskGroup sending;
  sending.start(head_start_.join());
  const auto send_dirty_pages = [&]() -> Task<> {
    stats_.set_scanned_us(elapsed_us());
    stats_.set_final_pages(early_pages_ + pages_.count_due());
    if (!verifier_.doubt()) pages_to_read_ = verifier_.pages_to_read_in_pause();
    co_await send_due_pages();
    co_await pages_.all_accepted();
    pages_were_late_ = phase_ == Phase::kCancelled;
    stats_.set_pages_sent_us(elapsed_us());
  };
  std::vector<PageNumber> differing;
  const auto check = [&]() -> Task<> {
    differing = co_await verifier_.check_in_pause([&] { sending.start(send_dirty_pages()); });
    stats_.set_source_read_us(elapsed_us());
  };
  const auto error = co_await try_await(check());
  *stats_.mutable_source() = describe(verifier_);
  co_await sending.join();
  if (error) throw Error(*error);

  // Most of them were dirty, and have been hashed again meanwhile.
  if (phase_ != Phase::kCancelled) {
    differing = co_await guest_.compare(std::move(differing), Priority::kUrgent);
  }
  for (const PageNumber page : differing) guest_.mark_stale(page);
  if (phase_ == Phase::kCancelled) co_return;
  pages_.counts().set_found_by_sweep(pages_.counts().found_by_sweep() + differing.size());
  unseen_pages_ = differing.size();
  co_await send_due_pages();
  // A read of all memory takes as long whatever the guest has written.
  const bool ended_with_full_read = verifier_.doubt() && differing.empty();
  writes_done_after_ = ended_with_full_read ? stats_.pages_sent_us() * 1us : now() - began_;
}

Task<> Switchover::send_due_pages() {
  // Once the guest runs again, its remaining pages must not go before other moves' pages.
  const auto still_paused = [&](PageNumber) { return phase_ != Phase::kCancelled; };
  while (co_await pages_.send(still_paused) > 0) co_await pages_.all_accepted();
}

net::WithPayload<proto::Finalize> Switchover::make_finalize() {
  GANGWAY_CHECK(phase_ == Phase::kCopied && !failure_);
  net::WithPayload<proto::Finalize> final_message{.payload = packed_state_};
  final_message.body.set_root(std::string(as_text(root_.bytes)));
  final_message.body.set_device_state_bytes(device_state_.size());
  pages_.counts().set_with_device_state(guest_.vmm().departure().pages_in_device_state());
  stats_.set_root_sent_us(elapsed_us());
  return final_message;
}

Task<proto::Finalized> Switchover::send_root(net::WithPayload<proto::Finalize> message,
                                             std::function<Task<>()> let_go, Time deadline) {
  guest::Departure& departure = guest_.vmm().departure();
  message.body.set_before_latch(departure.has_latch());
  if (!departure.has_latch()) co_await let_go();
  const auto reply = std::make_shared<proto::Finalized>();
  TaskGroup call;  // it captures only values, since a guest that is to run on must not wait for it
  call.start([to = destination_.shared_from_this(), message, deadline, reply]() -> Task<> {
    const Duration left = deadline - now();
    *reply = (co_await to->call_with<proto::Finalized>(message.body, message.payload, left)).body;
  });
  if (departure.has_latch()) {
    co_await blocking().run([&] { departure.close_latch(); }, Priority::kUrgent);
    if (call.failed()) co_await call.join();
    co_await let_go();
    destination_.tell(proto::Latched());
  }
  co_await call.join();
  co_return *reply;
}

}  // namespace gangway::move
