#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"

namespace gangway {

using Path = std::filesystem::path;

// Owns a file descriptor. Every call blocks, throws Error, and may be made from any thread.
class File {
 public:
  File() = default;
  explicit File(int descriptor, std::string name = "a descriptor")
      : descriptor_(descriptor), name_(std::move(name)) {}
  static File open(const Path& path, int flags, int mode = 0600);  // adds O_CLOEXEC
  File(File&& other) noexcept { *this = std::move(other); }
  File& operator=(File&& other) noexcept;
  ~File();

  int descriptor() const { return descriptor_; }
  explicit operator bool() const { return descriptor_ >= 0; }

  uint64_t size() const;
  size_t read_at(uint64_t offset, MutableBytes into) const;  // short only at the end of the file
  void write_at(uint64_t offset, Bytes bytes) const;
  void write(Bytes bytes) const;
  void sync() const;

 private:
  int descriptor_ = -1;
  std::string name_;
};

std::string read_file(const Path& path);
// Readers see the old content or the new. Once it returns, the new survives a loss of power.
void replace_file(const Path& path, std::string_view content, int mode = 0600);
// The same for a file that need not survive a loss of power. It waits for no disk.
void replace_unsynced_file(const Path& path, std::string_view content);
void sync_directory(const Path& path);

}  // namespace gangway
