// A committed image is a manifest, which names maps, which say where in the same log each page is.
#pragma once

#include "proto/vault.pb.h"
#include "vault/writer.h"

namespace gangway::vault {

// Records where a guest's pages lie as they arrive, so that little is left for the pause. Loop
// only.
class ImageDraft {
 public:
  ImageDraft(std::shared_ptr<Writer> writer, size_t pages);

  void set(PageNumber page, Location location);
  Location location(PageNumber page) const { return locations_[page]; }

  // Syncs the pages and maps so far on all copies.
  Task<> sync();
  // Returns once the whole image is synced on all copies. The caller adds the root.
  Task<proto::Image> finish(std::string device_state);

 private:
  void write_map();
  Extent append(Kind kind, std::string_view plain);
  void check_nothing_lost() const;

  const std::shared_ptr<Writer> writer_;
  std::vector<Location> locations_;
  std::string unwritten_;  // entries of the next map
  proto::Manifest manifest_;
};

// An image, ready to be read. Loop only.
class Image {
 public:
  // Where to get a frame. It throws if it cannot.
  using FrameSource = std::function<Task<Frame>(Extent)>;

  static Task<Image> open(proto::Image image, FrameSource source);
  static FrameSource frames_of(std::shared_ptr<Log> log);

  size_t pages() const { return locations_.size(); }
  const std::string& device_state() const { return manifest_.device_state(); }
  const std::set<Extent>& frames() const { return frames_; }  // all that it needs

  // Fills `into`, which is all zeros, with pages from `first` on.
  Task<> read(PageNumber first, MutableBytes into) const;

 private:
  FrameSource source_;
  proto::Manifest manifest_;
  std::vector<Location> locations_;
  std::set<Extent> frames_;
};

// Calls `visit` for each of 0 to `count`, a few at a time, as suits reading frames.
Task<> for_each_frame(size_t count, std::function<Task<>(size_t)> visit);

}  // namespace gangway::vault
