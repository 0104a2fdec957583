#include "move/pause.h"

#include <spdlog/spdlog.h>

namespace gangway::move {

Task<bool> Pause::catch_up(Time deadline) {
  began_ = now();
  co_await blocking().run([&] { copy_.process().pause(); }, Priority::kUrgent);
  work_.start([this, deadline]() -> Task<> {
    Group both;
    both.start([&]() -> Task<> {
      co_await destination_.call<proto::Done>(proto::Pausing(), deadline - now());
      note("the destination had swept");
    });
    both.start(send_last_pages());
    failure_ = co_await attempt(both.join());
    done_ = true;
    ended_.notify();
  });
  const auto save = [&] {
    device_state_ = copy_.process().save_device_state();
    packed_state_ = page::compress(Buffer::copy_of(as_bytes(device_state_)), page::Effort::kCore);
  };
  const auto unsaved = co_await attempt(blocking().run(save, Priority::kUrgent));
  if (unsaved) offers_.fail(*unsaved);
  co_await ended_.until([&] { return done_; }, deadline);

  if (!done_ || now() >= deadline) {
    called_off_ = true;
    destination_.tell(proto::CallOff());
    co_return false;
  }
  if (const auto& error = unsaved ? unsaved : failure_) throw Error(*error);
  co_return true;
}

// Tracking says where to start. Only the sweep says that nothing is left.
Task<> Pause::send_last_pages() {
  std::vector<PageNumber> differing;
  Group both;
  both.start([&]() -> Task<> {
    differing = co_await copy_.sweep_in_pause(called_off_);
    note("the source had swept");
  });
  both.start([&]() -> Task<> {
    co_await copy_.scan(Priority::kUrgent);
    co_await send_due_pages();
    pages_were_late_ = called_off_;
    note("the dirty pages had gone");
  });
  co_await both.join();
  if (!called_off_) differing = co_await copy_.check(std::move(differing));
  if (called_off_) co_return;

  proto::PageCounts& counts = offers_.counts();
  for (const PageNumber page : differing) {
    copy_.mark_stale(page);
    counts.set_found_by_sweep(counts.found_by_sweep() + 1);
  }
  co_await send_due_pages();
  note("the missed pages had gone");
}

Task<> Pause::send_due_pages() {
  // What is left once the guest runs again has no right to go before other moves' pages.
  const auto still_paused = [&](PageNumber) { return !called_off_; };
  while (co_await offers_.send(still_paused) > 0) co_await offers_.all_accepted();
}

void Pause::note(std::string_view what) const {
  spdlog::debug("{} after {}: guest={}", what, format_duration(now() - began_), copy_.name());
}

Task<net::WithPayload<proto::Seal>> Pause::make_seal() {
  const page::Digest root = co_await copy_.table().root(as_bytes(device_state_), Priority::kUrgent);
  net::WithPayload<proto::Seal> seal{.payload = packed_state_};
  seal.body.set_root(std::string(as_text(root.bytes)));
  seal.body.set_device_state_bytes(device_state_.size());
  co_return seal;
}

}  // namespace gangway::move
