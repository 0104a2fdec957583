#pragma once

#include "guest/memory.h"
#include "guest/process.h"

namespace gangway::guest {

// A range of a process's addresses, in whole pages.
struct Block {
  uint64_t address = 0;
  uint64_t bytes = 0;

  bool operator==(const Block&) const = default;
};

// Returns the RAM blocks of a QEMU process, large and small, in the order of their addresses. They
// are its writable mappings that a child would not inherit. It blocks, and throws Error.
std::vector<Block> find_ram_blocks(const Process& process);

// Blocks of another process's memory, reached from outside. Their pages are numbered in the order
// in which the blocks are given.
class ProcessMemory final : public Memory {
 public:
  ProcessMemory(Process process, std::vector<Block> blocks);

  const Process& process() const { return process_; }
  const std::vector<Block>& blocks() const { return blocks_; }

  size_t pages() const override { return pages_; }
  void read(std::span<const PageNumber> pages, MutableBytes into) const override;
  void write(std::span<const PageNumber> pages, Bytes from) override;

 private:
  enum class Direction { kRead, kWrite };

  uint64_t address_of(PageNumber page) const;
  void copy(Direction direction, std::span<const PageNumber> pages, Bytes here) const;

  const Process process_;
  const std::vector<Block> blocks_;
  size_t pages_ = 0;
};

}  // namespace gangway::guest
