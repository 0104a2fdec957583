#include "agent/disks/running_disks.h"

#include <spdlog/spdlog.h>

namespace gangway::agent {
namespace {

// Each round reads the images' metadata, and sends hot blocks once more.
constexpr Duration kRestWhilePauseIsFar = 500ms;
constexpr Duration kRestWhilePauseIsNear = 10ms;
// Memory, and libvirt's job with it, begins when a round is this short, or no longer gets shorter.
constexpr Duration kShortRound = 1s;
// A round that might be the last must not queue behind other moves, since the pause will not.
constexpr uint64_t kMaxBytesInUrgentRound = 8 * kMiB;

}  // namespace

RunningDisks::RunningDisks(DiskParts& parts, FileSender& files, guest::Departure& departure,
                           const proto::MoveOrder& order, const proto::LibvirtDomain& domain,
                           std::function<void(const Error&)> fail)
    : parts_(parts),
      files_(files),
      departure_(departure),
      guest_(order.guest()),
      custody_(parts.directories, order.id(), domain),
      left_(parts, order.guest(), MoveId{order.id()}, domain),
      fail_(std::move(fail)) {}

Task<> RunningDisks::for_each_disk(std::function<Task<>(Disk&)> visit) {
  co_await for_each_index(disks_.size(), disks_.size(), [&](size_t i) { return visit(disks_[i]); });
}

Task<> RunningDisks::send() {
  for (const auto& copy : files_.running_disks()) disks_.push_back({copy});
  if (disks_.empty()) co_return;  // the destination reaches the same files
  for (Disk& disk : disks_) {
    disk.tracker = co_await parts_.on_disk(
        [&] { return departure_.track_disk(disk.copy->file().file(), disk.copy->place().path); });
    if (!disk.tracker) throw Error(Error::kInvalid, "its writes to local disks cannot be tracked");
    disk.copy->keep_note(left_.note_of(disk.copy->index()), disk.tracker->is_qcow2());
    co_await disk.copy->send_all();
  }
  for (Duration before = Duration::max();;) {
    const Duration took = (co_await send_round(/*is_last=*/false)).took;
    if (took <= kShortRound || took > std::exchange(before, took) / 2) break;
  }
  spdlog::debug("sent its disks: guest={}", guest_);
  background_.start([this]() -> Task<> {
    if (const auto error = co_await try_await(keep_sending()); error && !has_ended()) fail_(*error);
  });
}

Task<> RunningDisks::keep_sending() {
  for (;;) {
    co_await changed_.wait(now() + (policy_ ? kRestWhilePauseIsNear : kRestWhilePauseIsFar));
    co_await changed_.until([&] { return phase_ != Phase::kPaused; });
    if (phase_ != Phase::kRunning) co_return;
    const DiskRoundPolicy::Round round = co_await send_round(/*is_last=*/false);
    if (policy_) policy_->after_round(round);
  }
}

// A round that the pause overtakes leaves its extents to the next.
Task<DiskRoundPolicy::Round> RunningDisks::send_round(bool is_last) {
  const Semaphore::Permit turn = co_await round_.acquire();
  if (failure_) throw Error(*failure_);
  DiskRoundPolicy::Round round{.began = now()};
  const auto send_changes = [&](Disk& disk) -> Task<> {
    const auto look = [&] { return disk.tracker->look(is_last); };
    const disks::WriteTracker::Changes changes =
        co_await (policy_ ? blocking().run(look, Priority::kUrgent) : parts_.on_disk(look));
    round.written_bytes += changes.written_bytes;
    std::ranges::copy(changes.extents, std::back_inserter(disk.due));
    if (!is_last && phase_ >= Phase::kLastRound) co_return;
    const bool is_urgent = is_last || (policy_ && changes.written_bytes <= kMaxBytesInUrgentRound);
    const Priority priority = is_urgent ? Priority::kUrgent : Priority::kNormal;
    const OutgoingCopy::Sent sent = co_await disk.copy->send(std::exchange(disk.due, {}), priority);
    round.read_bytes += sent.read_bytes;
    // The pause will wait for a sync, so a round that is to allow it must do so too.
    const bool must_sync = policy_ && phase_ == Phase::kRunning;
    if (is_last || phase_ < Phase::kLastRound) co_await disk.copy->seal(priority, must_sync);
  };
  if (const auto error = co_await try_await(for_each_disk(send_changes))) {
    failure_ = error;  // the extents that it had taken are lost
    throw Error(*error);
  }
  round.took = now() - round.began;
  spdlog::debug("{} round of its disks: {} written, in {}: guest={}", is_last ? "the last" : "a",
                format_bytes(round.written_bytes), format_duration(round.took), guest_);
  co_return round;
}

move::LeavingDisks::Advice RunningDisks::advise(Duration max_pause, double max_throttle) {
  if (disks_.empty()) return {};
  if (!policy_) {
    policy_.emplace(max_pause, max_throttle);
    changed_.notify();
  }
  return policy_->advise(now());
}

// A guest that has stood still for a whole pause begins again without a throttle.
void RunningDisks::set_paused(bool is_paused) {
  phase_ = is_paused ? Phase::kPaused : Phase::kRunning;
  hold_ = is_paused ? parts_.queue.hold() : nullptr;
  if (!is_paused) policy_.reset();
  changed_.notify();
}

// A last look asks nothing of the hypervisor, which is held still.
Task<> RunningDisks::send_in_pause() {
  if (!disks_.empty()) co_await send_round(/*is_last=*/true);
}

// The guest may run here again as soon as this throws. So only the steps that cannot harm it then
// are left to end by themselves.
Task<> RunningDisks::send_last_round(Time deadline) {
  if (disks_.empty()) co_return;
  phase_ = Phase::kLastRound;
  const auto start = [this](Task<> step) {
    background_.start([](RunningDisks& self, Task<> step) -> Task<> {
      const auto error = co_await try_await(std::move(step));
      if (!self.failure_) self.failure_ = error;
      ++self.last_steps_done_;
      self.changed_.notify();
    }(*this, std::move(step)));
  };
  // Nobody can open them afterwards, so the last look knows of every other writer.
  const auto hide = [&] {
    for (const Disk& disk : disks_) custody_.hide(disk.copy->place(), disk.copy->file().file());
  };
  co_await blocking().run(hide, Priority::kUrgent);
  start([](RunningDisks& self) -> Task<> { co_await self.send_round(/*is_last=*/true); }(*this));
  start(blocking().run([this] { custody_.sync(); }, Priority::kUrgent));
  const bool is_in_time =
      co_await changed_.until([&] { return last_steps_done_ == 2 || failure_; }, deadline);
  if (failure_) throw Error(*failure_);
  if (!is_in_time) throw Error(Error::kFailed, "the last round of its local disks was late");
}

Task<std::optional<uint64_t>> RunningDisks::check() {
  hold_.reset();
  std::vector<LeftDisks::Disk> left;
  left.reserve(disks_.size());
  for (const Disk& disk : disks_) {
    left.push_back({disk.copy->place().path,
                    std::bind_front(&OutgoingCopy::compare_frozen, disk.copy.get()),
                    std::bind_front(&disks::WriteTracker::has_unused_part, disk.tracker.get())});
  }
  const std::optional<uint64_t> differing = co_await left_.check(std::move(left));
  is_checked_ = true;
  co_return differing;
}

Task<> RunningDisks::end() {
  phase_ = Phase::kEnded;
  hold_.reset();
  changed_.notify();
  co_await background_.join();
  if (is_checked_) left_.remove_notes();  // otherwise that is left to the Settler
  for (Disk& disk : disks_) co_await parts_.on_disk([&] { disk.tracker.reset(); });
}

}  // namespace gangway::agent
