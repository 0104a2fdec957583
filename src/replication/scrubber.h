#pragma once

#include "replication/keys_and_peers.h"
#include "replication/scrub_schedule.h"

namespace gangway::replication {

// Reads all the frames that this host's images and growing logs need, at a limited rate, to find
// damage while the other replica is still whole. Loop only.
class Scrubber {
 public:
  explicit Scrubber(Vault& vault) : vault_(vault) {}

  // Says which images this host holds. Call it before the frames of any other are reclaimed.
  void set_images(std::vector<proto::Image> images, bool draining);

  // Makes passes for ever. When one finds damage it calls `verify_images`, and repairs the growing
  // logs itself.
  Task<> run(std::function<void()> verify_images);
  // One pass, in random order, so that scattered damage is found early. Throws at the first.
  Task<> scrub();

 private:
  using LogPtr = std::shared_ptr<Log>;

  bool holds(const proto::Image& image) const;
  Task<Frame> read_paced(LogPtr log, Extent extent);
  Task<std::set<Extent>> needed_frames(LogPtr log, Image::FrameSource source);

  Vault& vault_;
  std::vector<proto::Image> images_;
  ScrubSchedule schedule_;
};

}  // namespace gangway::replication
