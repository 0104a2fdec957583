#include "linux/local_disk.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <iostream>
#include <thread>
#include <utility>

#include "guest/disk.h"

namespace lab {
namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr auto kFlushInterval = 10ms;
constexpr Clock::duration kLongestTurn = 50ms;  // it does not make up for a longer delay
constexpr size_t kWriteSize = kWriteBlocks * kPageSize;

class Writer {
 public:
  explicit Writer(const std::string& name)
      : name_(name), device_(open(("/dev/" + name).c_str(), O_RDWR | O_DIRECT)), disk_(label()) {}

  // After a reboot, goes on from the first write that the disk lacks. The lab knows if that is
  // early.
  void find_position() {
    const auto is_there = [&](uint64_t block) {
      return disk_.write_in(block, part(block)) >= disk_.writes();
    };
    while (holds_for_all(disk_.first_block_of(disk_.writes()), is_there)) disk_.advance();
    flush();
    std::cout << name_ + " booted with " + std::to_string(disk_.writes()) + ".\n" << std::flush;
  }

  void write_for_a_while() {
    const auto began = Clock::now();
    const auto passed = std::min(began - std::exchange(last_turn_, began), kLongestTurn);
    due_ += disk_.spec().dirty * std::chrono::duration<double>(passed).count() / kWriteSize;
    auto count = static_cast<uint64_t>(due_);
    due_ -= static_cast<double>(count);
    if (count > 0) {
      do write();
      while (--count > 0 && Clock::now() < began + kLongestTurn);
      flush();
      std::cout << name_ + " " + std::to_string(disk_.writes()) + ".\n" << std::flush;
    }
    std::this_thread::sleep_until(began + kFlushInterval);
  }

  void read_back() {
    for (const uint64_t first : disk_.written_places()) check(first);
  }

  bool is_intact() const { return is_intact_; }

 private:
  DiskSpec label() {
    read(0);
    const auto* text = reinterpret_cast<const char*>(buffer_.data());
    return parse_disk_spec({text, strnlen(text, kPageSize)});
  }

  Page part(uint64_t block) { return Page(&buffer_[block % kWriteBlocks * kPageSize], kPageSize); }

  void read(uint64_t first) {
    if (pread(device_, buffer_.data(), kWriteSize, first * kPageSize) != kWriteSize)
      fail("reading " + name_);
  }

  bool holds_for_all(uint64_t first, const std::function<bool(uint64_t)>& condition) {
    read(first);
    for (uint64_t block = first; block < first + kWriteBlocks; ++block) {
      if (!condition(block)) return false;
    }
    return true;
  }

  void check(uint64_t first) {
    if (!holds_for_all(first, [&](uint64_t block) { return disk_.may_hold(block, part(block)); }))
      is_intact_ = false;
  }

  void write() {
    const uint64_t first = disk_.first_block_of(disk_.writes());
    check(first);  // or this write would hide the loss of an earlier one
    disk_.advance();
    for (uint64_t block = first; block < first + kWriteBlocks; ++block) {
      disk_.fill(block, part(block));
    }
    if (pwrite(device_, buffer_.data(), kWriteSize, first * kPageSize) != kWriteSize)
      fail("writing " + name_);
  }

  void flush() const {
    if (fdatasync(device_) != 0) fail("flushing " + name_);
  }

  alignas(kPageSize) std::array<uint8_t, kWriteSize> buffer_{};
  std::string name_;
  int device_;
  Disk disk_;
  Clock::time_point last_turn_ = Clock::now();
  double due_ = 0;
  bool is_intact_ = true;
};

}  // namespace

void use_local_disk(const std::string& name, const std::function<bool()>& is_asked,
                    const std::function<void(bool)>& report) {
  try {
    Writer writer(name);
    writer.find_position();
    for (;; report(writer.is_intact())) {
      if (is_asked()) writer.read_back();
      for (const auto end = Clock::now() + 1s; Clock::now() < end;) writer.write_for_a_while();
    }
  } catch (const std::exception& error) {
    std::cout << name + ": " + error.what() + "\n" << std::flush;
  }
  for (;; std::this_thread::sleep_for(1s)) report(false);
}

}  // namespace lab
