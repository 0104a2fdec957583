#pragma once

#include "dedup/dedup_session.h"
#include "replication/image_builder.h"
#include "transfer/page_sink.h"

namespace gangway::transfer {

// Pages that have been written into a sink. Their plain bytes are no longer held.
struct WrittenPages {
  dedup::VerifiedPages pages;
  std::vector<PageNumber> numbers;
  vault::Frame::Label label;
  std::vector<vault::Patch> patches;  // if they are kept as such
  std::optional<vault::Frame> frame;  // for the session's log
  std::optional<dedup::PageCache::Entry> cached;
  std::optional<vault::Extent> cached_at;  // once it has been kept
  std::vector<dedup::StagedPages::Frame> staged;
};

// Keeps the pages of one transfer where they outlast the guest's writes. Loop only, except where it
// says otherwise.
class PageKeeper {
 public:
  virtual ~PageKeeper() = default;

  // Returns whether it had to wait. Throws if no room can be made.
  virtual Task<bool> wait_for_room(Priority priority) = 0;
  // As Writer::give_way_to_recoveries(), if these pages would compete with those.
  virtual Task<bool> give_way_to_recoveries() = 0;

  // Whether this host has a page, and whether copying it would store it anew. `is_in_memory` is
  // what dedup::MemoryIndex says.
  enum class Presence : uint8_t { kAbsent, kToStore, kToCopy };
  virtual Presence find(page::Fingerprint fingerprint, bool is_in_memory, bool& saw_failure) = 0;
  // For pages that were copied on this host: their places if they need no frame, or else nothing.
  virtual std::vector<vault::Location> find_stored(
      const dedup::VerifiedPages& pages, std::span<const page::Fingerprint> fingerprints) const = 0;

  // Makes `frame`, `cached` and `staged`, as far as they are needed. Any thread, for different
  // pages.
  virtual void prepare(WrittenPages& written) const = 0;
  // `locations` are the pages' places in the session's log, if they have a frame or were stored.
  virtual void keep(WrittenPages& written, std::span<const vault::Location> locations) = 0;
  // After that: lets other transfers find them, if keep() has not.
  virtual Task<> share(std::span<const WrittenPages* const> /*kept*/) { co_return; }
  virtual void note_zero(PageNumber page) = 0;

  virtual bool has(PageNumber page) const = 0;  // so it can be read back
  // Leaves `into` alone unless it has the page. Throws Error::kCorrupt.
  virtual Task<> read(PageNumber page, MutableBytes into) const = 0;

  virtual bool counts_crossings() const { return true; }
  virtual void note_move(MoveId /*move*/) {}  // so that its pages can be withdrawn
  virtual replication::ImageBuilder* image() { return nullptr; }
};

enum class Keeping {
  kImage,    // every page, in the session's log and on its mirrors
  kCache,    // those that crossed the core, in the page cache. The log gets only their fingerprints
  kStaged,   // every page, in the session's staging log. The other log gets the same as with kCache
  kNothing,  // for pages that no other transfer may use, and whose crossing is not counted
};

// The session must outlive the result.
std::unique_ptr<PageKeeper> make_keeper(Keeping keeping, dedup::DedupSession& session,
                                        const PageSink& sink);

}  // namespace gangway::transfer
