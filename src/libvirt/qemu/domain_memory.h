#pragma once

#include "guest/process/process_memory.h"
#include "libvirt/qemu/stream.h"
#include "proto/domain_move.pb.h"

namespace gangway::libvirt {

// All that a move carries of a domain as pages: QEMU's large RAM blocks, and then an annex.
//
// The annex has a copy of the pages of the small blocks: the BIOS, option ROMs and ACPI tables.
// Only QEMU can load those, since it may have to resize their blocks. So the copies move as
// ordinary pages, once for each rack and before the pause, and the device state refers to them.
class DomainMemory final : public guest::Memory {
 public:
  // Chooses the size of the annex in `file`, unless that exists. A source takes what its small
  // blocks can hold, and a destination what it is offered. `pages` need not be trusted.
  static void set_annex_pages(const Path& file, size_t pages);

  // `large` must outlive it. The annex is kept in `file`, on a tmpfs, since a later daemon may have
  // to check a paused copy against its move's root.
  DomainMemory(guest::ProcessMemory& large, const Path& file);

  const guest::ProcessMemory& large_blocks() const { return large_; }
  size_t annex_pages() const { return written_.size(); }

  // At the source, as a move begins and in its pause. Each distinct page gets one place, and keeps
  // it while a block has that page.
  void fill_annex(const SmallBlocks& blocks);
  // Adds the blocks to a state, which only refers to the pages that the annex has. Returns how many
  // others it has got that are not zero.
  size_t add_small_blocks(const SmallBlocks& blocks, proto::DomainState& state) const;
  // At the destination: those blocks. It does not trust `state`.
  SmallBlocks small_blocks_of(const proto::DomainState& state) const;

  size_t pages() const override { return first_ + annex_pages(); }
  void read(std::span<const PageNumber> pages, MutableBytes into) const override;
  void write(std::span<const PageNumber> pages, Bytes from) override;
  std::vector<guest::Residence> residence(std::span<const PageNumber> pages) const override;
  PageNumber end_of_hole(guest::PageRange range) const override;
  void look_at_mappings() const override { large_.look_at_mappings(); }
  bool populate(guest::PageRange range) override;
  std::shared_ptr<void> join_numa_nodes() const override { return large_.join_numa_nodes(); }

  guest::Doubt start_tracking() override { return large_.start_tracking(); }
  void stop_tracking() override { large_.stop_tracking(); }
  std::optional<guest::Changes> take_changes(guest::PageRange range,
                                             guest::Protect protect) override;
  bool changes_accumulate() const override { return large_.changes_accumulate(); }
  bool restore_huge_pages() override { return large_.restore_huge_pages(); }
  guest::Doubt inspect() const override { return large_.inspect(); }
  bool may_bypass_tracking() const override { return large_.may_bypass_tracking(); }

 private:
  size_t count_leading_large(std::span<const PageNumber> pages) const;
  Buffer read_annex() const;  // without the zeros at its end

  guest::ProcessMemory& large_;
  const PageNumber first_;  // of the annex
  const File annex_;
  std::vector<std::atomic<bool>> written_;  // for take_changes()
};

}  // namespace gangway::libvirt
