#pragma once

#include <deque>
#include <map>
#include <set>

#include "page/lazy_array.h"
#include "proto/staging.pb.h"
#include "vault/log.h"

namespace gangway::dedup {

// Lists which of a host's staged pages are one guest's. The list is stored in notes beside those
// pages, so that it outlasts the daemon. StagedPages owns it, and does all I/O. Loop only.
class StagedGuest {
 public:
  using Layout = page::LazyArray<page::Fingerprint>;  // by page; 0 for one that is not staged
  struct Note {
    std::shared_ptr<vault::Log> log;  // null until it has been written
    vault::Extent extent;
    uint64_t version = 0;
    bool has_changed = false;

    bool is_stored() const { return log && !log->is_removed(); }
  };

  StagedGuest(proto::StagedOwner owner, size_t pages);

  const proto::StagedOwner& owner() const { return owner_; }
  std::shared_ptr<const Layout> layout() const { return layout_; }
  // The first page from this one on that may be staged, or the layout's size.
  size_t next_listed(size_t page) const;
  uint64_t memory_bytes() const;
  // A page is stored under another fingerprint than its layout's only after a collision.
  page::Fingerprint stored_as(PageNumber page) const;
  // Earlier versions stay its own, since one that came back would otherwise cross again.
  const std::deque<page::Fingerprint>& outdated() const { return outdated_; }
  void set(PageNumber page, page::Fingerprint fingerprint, page::Fingerprint stored);

  std::span<Note> notes() { return notes_; }
  Note& note(size_t part);  // it is added if need be
  proto::StagedNote write_note(size_t part) const;
  void read_note(const proto::StagedNote& note);

  // StagedPages::losses() when its last whole pass began. Empty if it was loaded incomplete.
  std::optional<uint64_t> losses_seen;
  bool is_withdrawn = false;  // as in proto::ReviewStaged

 private:
  const proto::StagedOwner owner_;
  const std::shared_ptr<Layout> layout_;
  std::map<PageNumber, page::Fingerprint> collided_;
  std::deque<page::Fingerprint> outdated_;
  const size_t parts_of_layout_;
  std::set<size_t> listed_parts_;  // of the layout; the others take no memory
  std::vector<Note> notes_;
};

}  // namespace gangway::dedup
