#include "libvirt/qemu/stream.h"

#include "base/error.h"
#include "base/names.h"

namespace gangway::libvirt {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kMagicAndVersion = "QEVM\0\0\0\3"sv;

enum Section : uint8_t { kEof = 0, kStart = 1, kDescription = 6, kMachine = 7, kFooter = 0x7e };
// In the low bits of the number that begins a record of RAM.
enum RamFlag : uint8_t {
  kZeroPage = 0x2,
  kBlockList = 0x4,
  kWholePage = 0x8,
  kEndOfSection = 0x10,
  kSameBlock = 0x20,
};
constexpr uint32_t kRamSection = 1 << 20;  // above the number of any device
constexpr uint32_t kRamVersion = 4;
constexpr size_t kMaxNameBytes = UINT8_MAX;
constexpr uint64_t kMaxBlockBytes = uint64_t{1} << 48;  // so that no sum of them overflows
constexpr size_t kMaxBlocks = 1024;

void append_number(std::string& to, uint64_t number, size_t bytes) {
  while (bytes-- > 0) to.push_back(static_cast<char>(number >> (8 * bytes)));
}

void append_name(std::string& to, std::string_view name) {
  append_number(to, name.size(), 1);
  to += name;
}

// Every machine saves its "timer", which is three numbers in version 2. A footer may follow them.
size_t end_of_timer(std::string_view devices) {
  constexpr std::string_view kTimer = "\5timer\0\0\0\0\0\0\0\2"sv;
  const size_t at = devices.find(kTimer), end = at + kTimer.size() + 3 * sizeof(uint64_t);
  if (at == std::string_view::npos || end >= devices.size())
    throw Error(Error::kCorrupt, "QEMU's device state is garbled or of an unknown kind");
  return end;
}

void append_block_list(std::string& to, const LargeBlocks& large, const SmallBlocks& small) {
  std::string list;
  uint64_t total = 0;
  const auto add = [&](const std::string& name, uint64_t bytes) {
    if (name.empty() || name.size() > kMaxNameBytes || bytes == 0 || bytes % kPageSize != 0 ||
        bytes > kMaxBlockBytes) {
      throw Error(Error::kCorrupt, "its RAM block \"{}\" of {} bytes is garbled",
                  plain_ascii(name.substr(0, kMaxNameBytes)), bytes);
    }
    append_name(list, name);
    append_number(list, bytes, 8);
    total += bytes;
  };
  if (large.size() + small.size() > kMaxBlocks)
    throw Error(Error::kCorrupt, "it has more than {} RAM blocks", kMaxBlocks);
  for (const auto& [name, bytes] : large) add(name, bytes);
  for (const auto& [name, content] : small) add(name, content.size());
  append_number(to, total | kBlockList, 8);
  to += list;
}

void append_pages(std::string& to, std::string_view name, std::string_view content) {
  static constexpr char kZeros[kPageSize] = {};
  for (uint64_t offset = 0; offset < content.size(); offset += kPageSize) {
    const std::string_view page = content.substr(offset, kPageSize);
    const bool is_zero = page == std::string_view(kZeros, kPageSize);
    append_number(to, offset | (is_zero ? kZeroPage : kWholePage) | (offset > 0 ? kSameBlock : 0),
                  8);
    if (offset == 0) append_name(to, name);
    to += page.substr(0, is_zero ? 1 : kPageSize);
  }
}

}  // namespace

std::string make_stream(std::string_view machine, const LargeBlocks& large,
                        const SmallBlocks& small, std::string_view saved,
                        const std::set<std::string>& present) {
  if (!saved.starts_with(kMagicAndVersion) || !saved.ends_with(char{kEof}))
    throw Error(Error::kCorrupt, "QEMU's device state was cut short, or is of an unknown kind");
  const std::string_view devices = saved.substr(kMagicAndVersion.size());
  const bool is_old_machine = devices[end_of_timer(devices)] != kFooter;

  std::string stream(kMagicAndVersion);
  if (!is_old_machine) {
    append_number(stream, kMachine, 1);
    append_number(stream, machine.size(), 4);
    stream += machine;
  }
  append_number(stream, kStart, 1);
  append_number(stream, kRamSection, 4);
  append_name(stream, "ram");
  append_number(stream, 0, 4);  // which instance
  append_number(stream, kRamVersion, 4);
  append_block_list(stream, large, small);
  for (const auto& [name, content] : small) {
    if (!present.contains(name)) append_pages(stream, name, content);
  }
  append_number(stream, kEndOfSection, 8);
  if (!is_old_machine) {
    append_number(stream, kFooter, 1);
    append_number(stream, kRamSection, 4);
  }
  stream += devices;
  append_number(stream, kDescription, 1);
  append_number(stream, 2, 4);
  return stream += "{}";
}

std::string clock_in(std::string_view saved) {
  return std::string(saved.substr(end_of_timer(saved) - sizeof(uint64_t), sizeof(uint64_t)));
}

}  // namespace gangway::libvirt
