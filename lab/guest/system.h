#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>

namespace lab {

[[noreturn]] void fail(const std::string& doing);  // throws errno

int64_t monotonic_ns();

// Calls work(0) to work(count - 1) on all cores, and throws what one of them throws.
void in_parallel(size_t count, const std::function<void(size_t)>& work);

// Maps a whole file, shared.
std::span<uint8_t> map_for_writing(int descriptor);

// Maps a guest's RAM as QEMU does: in huge pages, and marked as not to be inherited, which is how
// gangwayd finds it.
std::span<uint8_t> map_ram(size_t size, bool shared);
// Returns a second mapping of shared RAM, through which writes are not tracked.
std::span<uint8_t> map_again(std::span<uint8_t> ram);

// A file mapped for reading.
class MappedFile {
 public:
  explicit MappedFile(const std::string& path);
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;
  ~MappedFile();

  std::span<const uint8_t> bytes() const { return bytes_; }

 private:
  std::span<uint8_t> bytes_;
};

}  // namespace lab
