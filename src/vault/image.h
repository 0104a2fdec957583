// A committed image is a manifest, which lists maps. The maps say where each page is in the same
// log.
#pragma once

#include "proto/ledger.pb.h"
#include "proto/vault.pb.h"
#include "vault/log.h"
#include "vault/page_reader.h"

namespace gangway::vault {

constexpr size_t kMapEntrySize = sizeof(PageNumber) + sizeof(Location);

// The SHA-256 by which an image's record names its manifest, and that its maps.
std::string digest_of(std::string_view plain);

// An image, ready to be read. Loop only.
class Image {
 public:
  // Where to get a frame. It throws if it cannot.
  using FrameSource = std::function<Task<Frame>(Extent)>;

  // Both throw Error::kCorrupt unless the manifest and the maps are those that were committed.
  static Task<Image> open(proto::Image image, FrameSource source);
  static Task<proto::Manifest> read_manifest(proto::Image image, FrameSource source);
  static FrameSource frames_of(std::shared_ptr<Log> log);

  size_t pages() const { return locations_.size(); }
  const std::string& device_state() const { return manifest_.device_state(); }
  const std::set<Extent>& frames() const { return frames_; }  // all that it needs

  // Fills `into`, which is all zeros, with pages from `first` on.
  Task<> read(PageNumber first, MutableBytes into) const;
  // Passes every page that is not zero to `visit`, in batches, which is called on another thread.
  using Visitor = std::function<void(std::span<const PageNumber> pages, Bytes content)>;
  Task<> visit_pages(Visitor visit) const;
  // Reads and hashes every page. The image is right if it has the root that the ledger has.
  Task<bool> has_root(std::string root) const;

 private:
  ContentsSource contents() const;

  FrameSource source_;
  proto::Manifest manifest_;
  std::vector<Location> locations_;
  std::set<Extent> frames_;
};

}  // namespace gangway::vault
