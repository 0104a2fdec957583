#pragma once

#include <future>
#include <span>

#include "script.h"

namespace lab {

// A guest's disk with cache=none. It fills runs of pages by real O_DIRECT reads, one at a time, on
// a thread beside the guest's own. The kernel pins the pages when a read begins, and the disk fills
// them later, without a page fault.
//
// The file holds only the next run's content. That is written as soon as the last read has ended,
// so that a read seldom waits for anything but the disk.
class DirectReader {
 public:
  // The file has no name, and lies on the file system of `folder`.
  DirectReader(const Script& script, const std::string& folder);
  DirectReader(const DirectReader&) = delete;
  DirectReader& operator=(const DirectReader&) = delete;
  ~DirectReader();

  // Begins to write this run's content to the file, unless it is there already.
  void stage(uint64_t run);
  // Begins to read it into `pages`. The read before must have been finished.
  void start(uint64_t run, std::span<uint8_t> pages);
  // Waits for the read in flight, if there is one. Returns the hash of each page that it should
  // have brought.
  std::vector<uint64_t> finish();

 private:
  std::vector<uint64_t> write_file(uint64_t run) const;

  const Script& script_;
  const int file_;
  uint64_t staged_run_ = UINT64_MAX;
  std::shared_future<std::vector<uint64_t>> staged_;
  std::shared_future<std::vector<uint64_t>> reading_;
};

}  // namespace lab
