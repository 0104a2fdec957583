#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "layout.h"

namespace lab {

constexpr uint64_t kClusterBlocks = 16;  // a block is as large as a page, so this is 64 KiB
constexpr uint64_t kWriteBlocks = 4;
using Block = std::span<const uint8_t, kPageSize>;

// One local disk, as README.md describes it.
struct DiskSpec {
  uint64_t seed = 0;
  std::string name;
  uint64_t clusters = 0;
  uint64_t used_clusters = 0;
  std::optional<Spec::Pool> base;
  std::vector<Spec::Pool> pools;
  double compress = 2;
  double dirty = 0;  // bytes a second
  double hot = 0.05;
  std::string label;  // all of the above as JSON, which is the disk's first block
};

DiskSpec parse_disk_spec(std::string_view text);
DiskSpec read_disk_spec(const std::string& path);

// The content of a base image.
class Base {
 public:
  Base(uint64_t seed, const Spec::Pool& spec);

  uint64_t blocks() const { return blocks_; }
  void fill(uint64_t block, Page into) const;

 private:
  Pool content_;
  uint64_t blocks_;
};

// What a local disk holds after some number of its guest's writes, which are an endless series that
// follows from the spec. Its const methods may be called from many threads.
class Disk {
 public:
  explicit Disk(DiskSpec spec, uint64_t writes = 0);

  const DiskSpec& spec() const { return spec_; }
  uint64_t writes() const { return writes_; }
  uint64_t first_block_of(uint64_t write) const;
  void advance();  // by one write

  void fill(uint64_t block, Page into) const;
  // Whether those bytes are what fill() gives, or what a write that has not been counted yet puts
  // in that block. Such a write may be on the disk without having been flushed.
  bool may_hold(uint64_t block, Block bytes) const;
  // The write that put exactly those bytes in that block, if any did.
  std::optional<uint64_t> write_in(uint64_t block, Block bytes) const;

  // These are in order.
  std::vector<uint64_t> written_places() const;  // the first block of each
  std::vector<uint64_t> own_blocks() const;      // all that are neither holes nor the base's
  const std::optional<Base>& base() const { return base_; }

 private:
  // A cluster that the guest had written before it was started.
  struct Used {
    uint64_t cluster;
    uint64_t first_page;  // in its pool
    const Pool* pool;     // null if it is private
  };
  void lay_out();
  void fill_first(uint64_t block, Page into) const;
  void fill_written(uint64_t write, uint64_t block, Page into) const;

  DiskSpec spec_;
  uint64_t seed_;
  uint64_t write_seed_;
  Texture texture_;
  std::optional<Base> base_;
  std::vector<std::unique_ptr<Pool>> pools_;
  std::vector<Used> used_;  // in order
  uint64_t writes_ = 0;
  std::unordered_map<uint64_t, uint64_t> last_write_;  // by its first block
};

}  // namespace lab
