#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "guest/process/dirty_log.h"
#include "guest/process/numa.h"
#include "guest/process/process.h"
#include "guest/process/ram_mappings.h"
#include "guest/process/soft_dirty.h"

namespace gangway::guest {

// Blocks of another process's memory, reached from outside. Their pages are numbered in the order
// in which the blocks are given. Only start_tracking() does anything inside the process.
class ProcessMemory final : public Memory {
 public:
  // It blocks, and throws Error. `may_track` is the administrator's setting.
  ProcessMemory(Process process, std::vector<Block> blocks, bool may_track = true);

  const Process& process() const { return process_; }
  const std::vector<Block>& blocks() const { return blocks_; }

  // Lists the ranges of a part of one block that the hypervisor has taken from the guest, in order.
  // Their pages count as holes unless they are mapped. Set it before any other thread calls.
  using Unplugged = std::function<std::vector<Block>(Block part)>;
  void set_unplugged(Unplugged unplugged) { unplugged_ = std::move(unplugged); }

  size_t pages() const override { return pages_; }
  void read(std::span<const PageNumber> pages, MutableBytes into) const override;
  void write(std::span<const PageNumber> pages, Bytes from) override;
  std::vector<Residence> residence(std::span<const PageNumber> pages) const override;
  PageNumber end_of_hole(PageRange range) const override;
  void look_at_mappings() const override;
  bool populate(PageRange range) override;
  std::shared_ptr<void> join_numa_nodes() const override;

  Doubt start_tracking() override;
  void stop_tracking() override;
  std::optional<Changes> take_changes(PageRange within, Protect protect) override;
  bool changes_accumulate() const override { return SoftDirtyBits::are_used(); }
  bool restore_huge_pages() override;
  Doubt inspect() const override;
  bool may_bypass_tracking() const override;

 private:
  // Consecutive pages within one block.
  struct Run {
    Block part;
    size_t block;
    size_t index;  // of the first, among the pages that were asked for
  };

  bool has_hugetlb() const;
  std::vector<Run> runs_of(std::span<const PageNumber> pages) const;
  bool visit_parts(PageRange range, const auto& visit) const;
  std::optional<uint64_t> bytes_of_hole(Block part, size_t block) const;
  std::optional<uint64_t> bytes_unmapped(Block part) const;
  std::optional<uint64_t> bytes_of_unplugged_hole(Block part) const;
  bool find_holes_in_file(const Run& run, std::span<Residence> found) const;
  void find_unplugged(const Run& run, std::span<const uint8_t> states,
                      std::span<Residence> found) const;
  bool has_merged_pages() const;
  void read_through_mapping(std::span<const PageNumber> pages, MutableBytes into) const;
  void copy(bool writes, std::span<const PageNumber> pages, Bytes here) const;
  Doubt why_untrackable() const;
  void throw_if_gone() const;

  const Process process_;
  const std::vector<Block> blocks_;
  const bool may_track_;
  size_t pages_ = 0;
  const Pagemap pagemap_;
  const File mem_;
  const File merged_pages_;  // none on a kernel without KSM
  mutable std::atomic<Time> unmerged_at_;
  mutable std::vector<std::atomic<bool>> is_anonymous_;    // and private; for each block
  mutable std::vector<std::atomic<bool>> is_shared_file_;  // one mapping of a tmpfs, from its start
  std::atomic<bool> is_hugetlb_ = false;
  Unplugged unplugged_;
  mutable std::atomic<std::shared_ptr<const NumaSetting>> numa_;  // null on a host with one node

  std::unique_ptr<DirtyLog> dirty_log_;
  std::unique_ptr<SoftDirtyBits> soft_dirty_;  // in its place
  std::mutex restoring_;                       // for the next, and for setting those two
  std::set<uint64_t> huge_pages_;              // that may have been split
};

}  // namespace gangway::guest
