#include "replication/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

namespace gangway::replication {
namespace {

Task<> repair_growing_log(std::shared_ptr<Log> log) {
  const std::vector<Extent> frames = log->shared_with_peers();
  co_await for_each_index(frames.size(), vault::kFramesAtOnce, [&](size_t i) -> Task<> {
    if (!co_await try_await(log->read(frames[i]))) co_return;
    if (const auto error = co_await try_await(log->repair_from_peers(frames[i]))) {
      spdlog::warn("{}", error->what());
    }
  });
  if (!frames.empty()) co_await try_await(log->sync());
}

}  // namespace

void Scrubber::set_images(std::vector<proto::Image> images, bool draining) {
  const bool gained = !std::ranges::all_of(images, [&](const auto& each) { return holds(each); });
  schedule_.update(now(), draining, gained);
  images_ = std::move(images);
}

bool Scrubber::holds(const proto::Image& image) const {
  return std::ranges::any_of(images_, [&](const proto::Image& held) {
    return held.log() == image.log() && held.manifest() == image.manifest();
  });
}

Task<> Scrubber::run(std::function<void()> verify_images) {
  for (;;) {
    co_await sleep(ScrubSchedule::kDelayBetweenPasses);
    if (!schedule_.is_due(now())) continue;
    schedule_.begin_pass();
    if (const auto error = co_await try_await(scrub())) {
      // Damage is seldom in only one place, and the other replica may be damaged next.
      spdlog::warn("checking all of the vault at once, since {}", error->what());
      verify_images();
      for (const LogPtr& log : vault_.logs()) co_await repair_growing_log(log);
    }
    schedule_.end_pass(now());
  }
}

Task<> Scrubber::scrub() {
  for (const proto::Image& image : images_) vault_.find(image);  // throws if its log is missing
  std::vector<std::pair<LogPtr, Extent>> left;
  for (const LogPtr& log : vault_.logs()) {
    co_await log->check_file();
    const Image::FrameSource paced = [&](Extent extent) { return read_paced(log, extent); };
    for (const Extent extent : co_await needed_frames(log, paced)) left.emplace_back(log, extent);
  }
  std::ranges::shuffle(left, std::mt19937_64(random_id()));

  while (!left.empty()) {
    const auto [log, extent] = left.back();
    left.pop_back();
    if (!co_await try_await(read_paced(log, extent))) continue;
    // The frame may have been reclaimed since the pass began. The pass then goes on without all
    // such frames of that log.
    const std::set<Extent> needed = co_await needed_frames(log, Image::frames_of(log));
    if (needed.contains(extent)) co_await log->read(extent);
    std::erase_if(left, [&](const auto& frame) {
      return frame.first == log && !needed.contains(frame.second);
    });
  }
}

Task<Frame> Scrubber::read_paced(LogPtr log, Extent extent) {
  const Frame frame = co_await log->read(extent);
  co_await sleep(schedule_.delay_after_reading(extent.size()));
  co_return frame;
}

Task<std::set<Extent>> Scrubber::needed_frames(LogPtr log, Image::FrameSource source) {
  const std::vector<Extent> shared = log->shared_with_peers();
  std::set<Extent> needed(shared.begin(), shared.end());
  for (const proto::Image& image : std::vector(images_)) {
    if (image.gang() != log->gang() || image.log() != log->id()) continue;
    try {
      const Image opened = co_await Image::open(image, source);
      needed.insert(opened.frames().begin(), opened.frames().end());
    } catch (const Error&) {
      if (holds(image)) throw;
    }
  }
  co_return needed;
}

}  // namespace gangway::replication
