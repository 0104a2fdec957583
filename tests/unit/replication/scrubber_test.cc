#include "replication/scrubber.h"

#include "unit/replication/fixture.h"
#include "vault/vault_gc.h"

namespace gangway::replication {
namespace {

// Two images in one log, whose gang is over.
class Scrubbing : public VaultRack {
 protected:
  static constexpr size_t kFrames = 30;

  Scrubbing() {
    start_writer();
    for (size_t i = 0; i < images_.size(); ++i) {
      ImageBuilder builder(writer_, kFrames);
      for (PageNumber page = 0; page < kFrames; ++page) {
        last_frame_[i] = append(100 * i + page + 1, 1);
        builder.set(page, Location::in(last_frame_[i], 0));
      }
      images_[i] = commit(builder, "");
    }
    writer_->stop();
    scrubber_.set_images({images_.begin(), images_.end()}, /*draining=*/true);
  }

  // Reclaims the second image in the middle of a pass, and returns what the pass found.
  std::optional<Error> scrub_and_reclaim() {
    std::optional<Error> found;
    TaskGroup both;
    both.start([&]() -> Task<> { found = co_await try_await(scrubber_.scrub()); });
    both.start([&]() -> Task<> {
      co_await sleep(20ms);
      scrubber_.set_images({images_[0]}, /*draining=*/true);
      co_await gc_.collect(writer_->log(), {images_[0]});
    });
    result_of(both.join());
    return found;
  }

  std::array<proto::Image, 2> images_;
  std::array<Extent, 2> last_frame_;
  Scrubber scrubber_{hosts_[0].vault};
  VaultGc gc_{hosts_[0].vault};
};

TEST_F(Scrubbing, DoesNotTakeReclaimedFramesForDamage) {
  EXPECT_FALSE(scrub_and_reclaim());
  EXPECT_THROW(result_of(writer_->log()->read(last_frame_[1])), Error);
}

TEST_F(Scrubbing, FinishesItsPassAfterAReclaim) {
  damage(hosts_[0].path_of(log()), last_frame_[0]);
  EXPECT_TRUE(scrub_and_reclaim());
}

TEST_F(Scrubbing, LeavesALogWholeIfOneOfItsImagesCannotBeRead) {
  damage(hosts_[0].path_of(log()), {images_[0].manifest()});
  result_of(gc_.collect(writer_->log(), {images_[0]}));
  EXPECT_NO_THROW(result_of(writer_->log()->read(last_frame_[1])));
}

TEST_F(Scrubbing, AFrameThatComesAfterALogWasTrimmedIsReclaimedToo) {
  const auto trimmed = writer_->log();
  const Frame late = result_of(trimmed->read(last_frame_[1]));
  result_of(gc_.collect(trimmed, {images_[0]}));
  EXPECT_FALSE(gc_.has_uncollected_logs());

  trimmed->put(last_frame_[1], late);
  result_of(trimmed->flushed());
  EXPECT_TRUE(gc_.has_uncollected_logs());
  result_of(gc_.collect(trimmed, {images_[0]}));
  EXPECT_THROW(result_of(trimmed->read(last_frame_[1])), Error);
  EXPECT_NO_THROW(result_of(trimmed->read(last_frame_[0])));
}

constexpr Time kStart = Time() + 100h;

// How long a pass over a vault of the real size takes, at the schedule's present rate.
Duration full_pass(const ScrubSchedule& schedule) {
  constexpr uint64_t kFrameSize = 128 * kKiB;
  return 45'000'000'000 / kFrameSize * schedule.delay_after_reading(kFrameSize);
}

TEST(ScrubSchedules, ReadSlowlyDuringADrainAndQuicklyOnceAfterIt) {
  ScrubSchedule schedule;
  schedule.update(kStart, /*draining=*/true, /*gained_image=*/true);
  EXPECT_EQ(round<std::chrono::minutes>(full_pass(schedule)), 47min);
  schedule.update(kStart + 7min, /*draining=*/false, /*gained_image=*/false);
  schedule.begin_pass();
  EXPECT_EQ(round<std::chrono::minutes>(full_pass(schedule)), 6min);
  schedule.end_pass(kStart + 13min);
  EXPECT_EQ(round<std::chrono::minutes>(full_pass(schedule)), 47min);
  EXPECT_TRUE(schedule.is_due(kStart + 14min));
  EXPECT_FALSE(schedule.is_due(kStart + 18min));
  EXPECT_TRUE(schedule.is_due(kStart + 13min + 6h));
}

TEST(ScrubSchedules, OweAPassToAnImageThatCameDuringALongOne) {
  ScrubSchedule schedule;
  schedule.update(kStart, /*draining=*/true, /*gained_image=*/true);
  schedule.begin_pass();
  schedule.update(kStart + 5min, /*draining=*/false, /*gained_image=*/true);
  schedule.end_pass(kStart + 47min);
  EXPECT_TRUE(schedule.is_due(kStart + 48min));
}

}  // namespace
}  // namespace gangway::replication
