#pragma once

#include <absl/container/flat_hash_set.h>

#include "replication/writer.h"
#include "vault/page_map.h"

namespace gangway::replication {

// Records where a guest's pages lie as they arrive, so that little is left for the pause. Loop
// only.
class ImageBuilder {
 public:
  ImageBuilder(std::shared_ptr<Writer> writer, size_t pages);

  const vault::PageMap& map() const { return map_; }
  // `patch` is what the map gave for this content, if it was stored so.
  void set(PageNumber page, Location location, const Patch& patch = {});
  // Reads a page back. `into` must be all zeros. Throws Error::kCorrupt.
  Task<> read(PageNumber page, MutableBytes into) const;

  // Writes the pages and maps so far, and throws unless the log can be saved. It waits for no sync.
  Task<> prepare();
  // Appends the manifest, and waits for no disk. The image's `wanted` are the log's hosts. The
  // caller adds the root.
  Task<proto::Image> finish(std::string device_state);
  // Syncs the finished image, and returns the hosts that have it: this one, and any mirror that
  // could. Throws if this one cannot.
  Task<std::vector<std::string>> sync();

  std::vector<Log::Write> unwritten() const;  // its frames that are still queued for the disk

 private:
  void write_map();
  Extent append(Kind kind, std::string_view plain);
  void check_nothing_lost() const;

  const std::shared_ptr<Writer> writer_;
  vault::PageMap map_;
  absl::flat_hash_set<uint64_t> bases_;   // the extents in the manifest's list
  absl::flat_hash_set<uint64_t> frames_;  // the extents of all that it has ever used
  Extent last_frame_;                     // of those
  Extent manifest_frame_;
  std::string next_map_;  // its entries
  proto::Manifest manifest_;
};

}  // namespace gangway::replication
