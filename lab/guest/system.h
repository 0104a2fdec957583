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
void unmap(std::span<uint8_t> mapping);

// Lets the kernel note which pages of a mapping are written, for whoever may inspect this process.
// Does nothing on a kernel that cannot.
void allow_tracking(std::span<uint8_t> mapping);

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
