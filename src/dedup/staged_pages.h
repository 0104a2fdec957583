#pragma once

#include <map>

#include "dedup/log_index.h"
#include "dedup/verified_pages.h"

namespace gangway::dedup {

// The pages that one gang has staged on this host, by fingerprint. They lie in logs of the vault,
// which have no mirror. See docs/staging.md. Loop only.
class StagedPages {
 public:
  // Some pages, ready for a log.
  struct Frame {
    vault::Frame frame;
    SharedFingerprints fingerprints;
  };
  static std::vector<Frame> pack(const vault::LogKey& key,
                                 std::span<const page::Fingerprint> fingerprints,
                                 const Buffer& pages);  // any thread

  // The log that takes new pages. `make` is called if there is none, or it has been erased.
  std::shared_ptr<vault::Log> open_log(const std::function<std::shared_ptr<vault::Log>()>& make);
  void append(const std::shared_ptr<vault::Log>& log, const Frame& frame);
  // For a frame that an earlier daemon wrote.
  void add(const std::shared_ptr<vault::Log>& log, vault::Extent extent,
           SharedFingerprints fingerprints);

  void prefetch(page::Fingerprint fingerprint) const;
  vault::Location find(page::Fingerprint fingerprint) const { return locate(fingerprint).second; }
  void list(size_t shard, proto::ShardContents& into) const;
  // Returns those pages of `which` that are sound, and forgets the others.
  Task<VerifiedPages> read(std::span<const page::Fingerprint> fingerprints, IndexList which,
                           const page::Fingerprinter& fingerprinter, Priority priority);
  // Whether some were found damaged, or were erased to free the disk.
  bool has_lost_some() const;

  // The fingerprint that each page of a guest was last staged with, or 0. It is only in memory.
  // A guest is known by its host too, since deltas show a source something of the earlier pages.
  // Under another dedup domain its fingerprints would seem damaged.
  struct Owner {
    std::string host, guest, dedup_domain;
    auto operator<=>(const Owner&) const = default;
  };
  using Layout = std::vector<page::Fingerprint>;
  std::shared_ptr<Layout> layout(const Owner& guest, size_t pages);
  std::shared_ptr<const Layout> find_layout(const Owner& guest) const;  // or null

 private:
  std::pair<vault::Log*, vault::Location> locate(page::Fingerprint fingerprint) const;

  std::deque<LogIndex> logs_;
  std::map<Owner, std::shared_ptr<Layout>> layouts_;
  std::shared_ptr<vault::Log> open_;
  uint64_t end_ = 0;  // of that
  bool found_damage_ = false;
};

}  // namespace gangway::dedup
