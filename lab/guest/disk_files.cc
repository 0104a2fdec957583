#include "disk_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <mutex>
#include <set>
#include <thread>

namespace lab {
namespace {

constexpr uint64_t kSliceBlocks = 256;  // what is read or written at once
constexpr int kReads = 3;               // a read that overlaps a write may return a part of each

class Descriptor {
 public:
  Descriptor(const std::string& path, int flags) : number_(open(path.c_str(), flags, 0644)) {
    if (number_ < 0) fail("opening " + path);
  }
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() { close(number_); }
  int number() const { return number_; }

 private:
  int number_;
};

struct alignas(kPageSize) Slice {
  std::array<uint8_t, kSliceBlocks * kPageSize> bytes;
  Page block(uint64_t index) { return Page(&bytes[index * kPageSize], kPageSize); }
};

// Writes those blocks, which are in order, to a new file.
void write_blocks(const std::string& path, uint64_t size, size_t count,
                  const std::function<uint64_t(size_t)>& block_at,
                  const std::function<void(uint64_t, Page)>& fill) {
  const Descriptor file(path, O_WRONLY | O_CREAT | O_TRUNC);
  if (ftruncate(file.number(), static_cast<off_t>(size)) != 0) fail("sizing " + path);
  in_parallel((count + kSliceBlocks - 1) / kSliceBlocks, [&](size_t slice) {
    std::array<uint8_t, kPageSize> content;
    for (size_t i = slice * kSliceBlocks; i < std::min(count, (slice + 1) * kSliceBlocks); ++i) {
      fill(block_at(i), content);
      const auto at = static_cast<off_t>(block_at(i) * kPageSize);
      if (pwrite(file.number(), content.data(), kPageSize, at) != kPageSize) {
        fail("writing " + path);
      }
    }
  });
}

// Reads a disk from its files, and from no cache.
class Reader {
 public:
  explicit Reader(const std::vector<StoredExtent>& extents) : extents_(extents) {
    for (const StoredExtent& extent : extents) {
      files_.try_emplace(extent.file, extent.file, O_RDONLY | O_DIRECT);
    }
  }

  void read(uint64_t slice, Slice& into) const {
    into.bytes.fill(0);
    const uint64_t begin = slice * into.bytes.size(), end = begin + into.bytes.size();
    auto extent = std::ranges::partition_point(
        extents_, [&](const StoredExtent& each) { return each.start + each.length <= begin; });
    for (; extent != extents_.end() && extent->start < end; ++extent) {
      const uint64_t from = std::max(begin, extent->start);
      const uint64_t size = std::min(end, extent->start + extent->length) - from;
      // Beyond the end of its file, an image reads as zeros.
      if (pread(files_.at(extent->file).number(), &into.bytes[from - begin], size,
                static_cast<off_t>(extent->offset + from - extent->start)) < 0) {
        fail("reading " + extent->file);
      }
    }
  }

 private:
  const std::vector<StoredExtent>& extents_;
  std::map<std::string, Descriptor> files_;
};

// All slices but those that are holes, and ought to be.
std::vector<uint64_t> slices_to_check(const Disk& disk, const std::vector<StoredExtent>& extents) {
  std::set<uint64_t> slices;
  const auto add = [&](uint64_t first_block, uint64_t end_block) {
    for (uint64_t i = first_block / kSliceBlocks; i * kSliceBlocks < end_block; ++i) {
      slices.insert(slices.end(), i);
    }
  };
  for (const uint64_t block : disk.own_blocks()) add(block, block + 1);
  if (disk.base()) add(0, disk.base()->blocks());
  for (const StoredExtent& extent : extents) {
    add(extent.start / kPageSize, (extent.start + extent.length + kPageSize - 1) / kPageSize);
  }
  return {slices.begin(), slices.end()};
}

std::vector<uint64_t> wrong_blocks_in(uint64_t slice, const Disk& disk, const Reader& reader) {
  std::vector<uint64_t> wrong(kSliceBlocks);
  std::ranges::generate(wrong, [block = slice * kSliceBlocks]() mutable { return block++; });
  const auto content = std::make_unique<Slice>();
  for (int reads = 0; reads < kReads && !wrong.empty(); ++reads) {
    std::this_thread::sleep_for(std::chrono::milliseconds(reads));
    reader.read(slice, *content);
    std::erase_if(wrong, [&](uint64_t block) {
      return disk.may_hold(block, content->block(block % kSliceBlocks));
    });
  }
  return wrong;
}

}  // namespace

void write_own_blocks(const Disk& disk, const std::string& path) {
  const std::vector<uint64_t> blocks = disk.own_blocks();
  write_blocks(
      path, disk.spec().clusters * kClusterBlocks * kPageSize, blocks.size(),
      [&](size_t i) { return blocks[i]; }, std::bind_front(&Disk::fill, &disk));
}

void write_base(const Base& base, const std::string& path) {
  write_blocks(path, base.blocks() * kPageSize, base.blocks(), std::identity(),
               std::bind_front(&Base::fill, &base));
}

DiskFindings check_disk(const Disk& disk, const std::vector<StoredExtent>& extents) {
  const Reader reader(extents);
  const std::vector<uint64_t> slices = slices_to_check(disk, extents);
  const std::vector<uint64_t> written = disk.written_places();
  std::mutex mutex;
  DiskFindings found;
  in_parallel(slices.size(), [&](size_t i) {
    const std::vector<uint64_t> wrong = wrong_blocks_in(slices[i], disk, reader);
    if (wrong.empty()) return;
    std::set<uint64_t> lost;
    for (const uint64_t block : wrong) {
      const uint64_t place = block - block % kWriteBlocks;
      if (std::ranges::binary_search(written, place)) lost.insert(place);
    }
    const std::lock_guard lock(mutex);
    if (found.wrong_blocks == 0 || wrong[0] * kPageSize < found.first_wrong_byte) {
      found.first_wrong_byte = wrong[0] * kPageSize;
    }
    found.wrong_blocks += wrong.size();
    found.lost_writes += lost.size();
  });
  return found;
}

}  // namespace lab
