#include "libvirt/qemu/stream.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/names.h"
#include "guest/migration.h"

namespace gangway::libvirt {
namespace {

constexpr uint64_t kMagicAndVersion = 0x5145564d'00000003;

enum Section : uint8_t {
  kEof = 0,
  kStart = 1,
  kPart = 2,
  kEnd = 3,
  kFull = 4,
  kDescription = 6,
  kConfiguration = 7,
  kCommand = 8,
  kFooter = 0x7e,
};
enum Command : uint16_t { kOpenReturnPath = 1, kPing = 2, kSwitchoverStart = 11 };
// In the low bits of the number that begins a record of RAM.
enum RamFlag : uint64_t {
  kZeroPage = 0x2,
  kBlockList = 0x4,
  kWholePage = 0x8,
  kEndOfSection = 0x10,
  kSameBlock = 0x20,
  kFlush = 0x200,  // means nothing without parallel connections
};
constexpr uint32_t kRamVersion = 4;

constexpr size_t kMaxHeaderBytes = kMiB;
constexpr size_t kMaxBlocks = 1024;

constexpr uint64_t kPagesInIdleRound = 32;
constexpr uint64_t kPagesInShortRound = 2048;  // about 3 ms
constexpr double kProgress = 0.8;              // of the pages of the round before

template <typename... Args>
Error garbled(fmt::format_string<Args...> text, Args&&... args) {
  return Error(Error::kCorrupt, "{}: {}", kUnknownStream,
               plain_ascii(fmt::format(text, std::forward<Args>(args)...)));
}

void append_number(std::string& to, uint64_t number, size_t bytes) {
  while (bytes-- > 0) to.push_back(static_cast<char>(number >> (8 * bytes)));
}

uint64_t as_number(std::string_view bytes) {
  uint64_t number = 0;
  for (const char byte : bytes) number = number << 8 | static_cast<uint8_t>(byte);
  return number;
}

// Returns where the stream's EOF is, if these bytes end with it and with a whole description. The
// description has no zero byte, so the last of those is the EOF itself or is in the length.
std::optional<size_t> find_eof(std::string_view devices) {
  constexpr size_t kPrefix = 6;
  if (!devices.ends_with('}')) return std::nullopt;
  const size_t zero = devices.rfind('\0');
  if (zero == std::string_view::npos) return std::nullopt;
  for (size_t at = zero - std::min(zero, kPrefix - 1); at <= zero; ++at) {
    const std::string_view rest = devices.substr(at);
    if (rest.size() > kPrefix && rest[0] == kEof && rest[1] == kDescription &&
        as_number(rest.substr(2, 4)) == rest.size() - kPrefix && rest[kPrefix] == '{') {
      return at;
    }
  }
  return std::nullopt;
}

}  // namespace

// Reads the fields of one record. Past the end of its bytes it gives zeros, and is no longer whole.
class StreamFilter::Cursor {
 public:
  explicit Cursor(std::string_view bytes) : bytes_(bytes) {}

  std::string_view take(size_t count) {
    is_whole_ &= count <= bytes_.size() - used_;
    if (!is_whole_) return {};
    used_ += count;
    return bytes_.substr(used_ - count, count);
  }
  uint64_t number(size_t bytes) { return as_number(take(bytes)); }
  std::string_view name() { return take(number(1)); }

  bool is_whole() const { return is_whole_; }
  std::string_view record() const { return bytes_.substr(0, used_); }

 private:
  const std::string_view bytes_;
  size_t used_ = 0;
  bool is_whole_ = true;
};

void StreamFilter::feed(std::string_view bytes) {
  std::string joined = std::exchange(partial_, {});
  if (!joined.empty()) bytes = joined.append(bytes);
  for (;;) {
    const size_t skipped = std::min(to_skip_, bytes.size());
    to_skip_ -= skipped;
    bytes.remove_prefix(skipped);
    if (bytes.empty()) return;
    if (next_ == Next::kDevices) return read_devices(bytes);
    Cursor in(bytes);
    if (!read_record(in)) break;
    bytes.remove_prefix(in.record().size());
    if (header_.size() > kMaxHeaderBytes) throw garbled("its header does not end");
  }
  if (bytes.size() > kMaxHeaderBytes) throw garbled("a record does not end");
  partial_ = bytes;
}

bool StreamFilter::read_record(Cursor& in) {
  switch (next_) {
    case Next::kMagic:
      return read_magic(in);
    case Next::kSection:
      return read_section_header(in);
    default:
      return read_ram_record(in);
  }
}

bool StreamFilter::read_magic(Cursor& in) {
  const uint64_t magic = in.number(8);
  if (in.is_whole() && magic != kMagicAndVersion) throw garbled("it begins with {:016x}", magic);
  Cursor ahead = in;
  const bool has_type = ahead.number(1) == kConfiguration;
  if (has_type) in.take(5 + ahead.number(4));
  if (!ahead.is_whole() || !in.is_whole()) return false;
  is_of_old_machine_ = !has_type;
  header_ = in.record();
  next_ = Next::kSection;
  return true;
}

bool StreamFilter::read_section_header(Cursor& in) {
  const uint64_t type = in.number(1);
  if (type == kCommand) return read_command(in);
  if (type == kStart || type == kFull) return read_section_start(in);
  if ((type != kPart && type != kEnd) || stage_ != Stage::kRunning) {
    throw garbled("it has a section of type {} out of place", type);
  }
  const uint64_t id = in.number(4);
  if (!in.is_whole()) return false;
  if (id != ram_section_) throw garbled("it continues section {}, which never began", id);
  if (type == kEnd) stage_ = Stage::kStopped;
  next_ = Next::kRamRecord;
  return true;
}

bool StreamFilter::read_section_start(Cursor& in) {
  const uint64_t id = in.number(4);
  const std::string_view name = in.name();
  in.number(4);  // which instance of the device
  const uint64_t version = in.number(4);
  if (!in.is_whole()) return false;
  if (name.ends_with("virtio-mem-device-early") && in.record()[0] == kFull && version == 1)
    return read_plugged_blocks(in, id);
  if (name != "ram" || in.record()[0] != kStart || ram_section_) {
    throw garbled("it saves \"{}\" while the guest runs", name);
  }
  if (version != kRamVersion) throw garbled("its RAM is of version {}", version);
  ram_section_ = id;
  header_ += in.record();
  next_ = Next::kRamRecord;
  return true;
}

// QEMU lets the guest change none of this during a migration.
bool StreamFilter::read_plugged_blocks(Cursor& in, uint64_t id) {
  in.take(8);  // its address
  const uint64_t bytes = in.number(8);
  const uint64_t blocks = bytes / std::max<uint64_t>(in.number(8), kPageSize);
  in.take(4 + 8 + (blocks + 63) / 64 * 8);  // its NUMA node, its plugged bytes, and a bitmap
  if (!read_footer(in, id)) return false;
  header_ += in.record();
  return true;
}

// The destination's QEMU has no return path, so it is not told to open or test one.
bool StreamFilter::read_command(Cursor& in) {
  const uint64_t command = in.number(2);
  in.take(in.number(2));
  if (!in.is_whole()) return false;
  if (command == kSwitchoverStart) {
    announces_switchover_ = true;
  } else if (command != kOpenReturnPath && command != kPing) {
    throw garbled("it has the command {}", command);
  }
  return true;
}

bool StreamFilter::read_ram_record(Cursor& in) {
  const uint64_t first = in.number(8);
  if (!in.is_whole()) return false;
  const uint64_t flags = first % kPageSize;
  const uint64_t kind = flags & ~kSameBlock;
  if (flags == kBlockList && blocks_.empty()) return read_blocks(in, first - flags);
  if (blocks_.empty()) throw garbled("it lists no RAM blocks");
  if ((kind == kZeroPage || kind == kWholePage) && stage_ != Stage::kHeader) {
    return read_page(in, first - flags, flags);
  }
  if (first != kEndOfSection && first != kFlush) throw garbled("RAM has the flags {:#x}", flags);
  return first == kFlush || read_end_of_section(in);
}

bool StreamFilter::read_blocks(Cursor& in, uint64_t total_bytes) {
  std::vector<RamBlock> blocks;
  uint64_t listed = 0;
  uint64_t large = 0;
  while (listed < total_bytes) {
    const std::string_view name = in.name();
    const uint64_t bytes = in.number(8);
    if (!in.is_whole()) return false;
    if (bytes % kPageSize != 0 || bytes > total_bytes - listed || blocks.size() == kMaxBlocks) {
      throw garbled("its RAM block \"{}\" has {} bytes", name, bytes);
    }
    blocks.push_back({std::string(name), listed / kPageSize, bytes});
    listed += bytes;
    if (bytes > kMaxSmallBlockBytes) large += bytes;
  }
  if (large != memory_bytes_ || blocks.empty()) {
    throw garbled("its large RAM blocks have {} bytes, but the guest has {}", large, memory_bytes_);
  }
  if (listed - large > kMaxSmallBlocksBytes) {
    throw garbled("its small RAM blocks have {}", format_bytes(listed - large));
  }
  blocks_ = std::move(blocks);
  total_pages_ = listed / kPageSize;
  header_ += in.record();
  return true;
}

bool StreamFilter::read_page(Cursor& in, uint64_t offset, uint64_t flags) {
  std::optional<size_t> index = last_block_;
  if ((flags & kSameBlock) == 0) {
    const std::string_view name = in.name();
    if (!in.is_whole()) return false;
    index = std::ranges::find(blocks_, name, &RamBlock::name) - blocks_.begin();
  }
  if (!index || *index == blocks_.size() || offset >= blocks_[*index].bytes) {
    throw garbled("it has a page outside its RAM blocks");
  }
  const size_t size = (flags & kZeroPage) != 0 ? 1 : kPageSize;
  if (blocks_[*index].bytes > kMaxSmallBlockBytes) {
    to_skip_ = size;
  } else {
    const std::string_view content = in.take(size);
    if (!in.is_whole()) return false;
    small_pages_[{*index, offset}] = content;
  }
  last_block_ = index;
  count_page(blocks_[*index].first_page + offset / kPageSize);
  return true;
}

bool StreamFilter::read_footer(Cursor& in, uint64_t id) const {
  const bool is_right = is_of_old_machine_ || (in.number(1) == kFooter && in.number(4) == id);
  if (in.is_whole() && !is_right) throw garbled("a section has no footer");
  return in.is_whole();
}

bool StreamFilter::read_end_of_section(Cursor& in) {
  if (!read_footer(in, ram_section_.value_or(0))) return false;
  ++counts_.sections;
  if (!std::exchange(section_has_pages_, false) && stage_ == Stage::kRunning) {
    ++counts_.empty_sections;
    if (pages_left_in_first_round() == 0) has_caught_up_ = has_been_idle_ = true;
  }
  if (stage_ == Stage::kHeader) {
    header_ += in.record();
    stage_ = Stage::kRunning;
  }
  next_ = stage_ == Stage::kStopped ? Next::kDevices : Next::kSection;
  return true;
}

void StreamFilter::read_devices(std::string_view bytes) {
  if (stage_ == Stage::kComplete) throw garbled("it goes on after its end");
  if (devices_.size() + bytes.size() > guest::max_device_state_bytes(memory_bytes_))
    throw garbled("its devices do not end");
  devices_ += bytes;
  if (const auto eof = find_eof(devices_)) {
    // QEMU reads the description only to get past it, and it is often half of the stream.
    devices_.resize(*eof + 2);
    append_number(devices_, 2, 4);
    devices_ += "{}";
    stage_ = Stage::kComplete;
  }
}

void StreamFilter::note_end() {
  if (!is_of_old_machine_ || stage_ != Stage::kStopped || !devices_.ends_with(char{kEof})) return;
  stage_ = Stage::kComplete;
}

void StreamFilter::count_page(uint64_t page) {
  if (page < next_page_) {
    has_caught_up_ |= pages_in_round_ <= kPagesInShortRound ||
                      (pages_in_last_round_ && pages_in_round_ > kProgress * *pages_in_last_round_);
    has_been_idle_ |= pages_in_round_ <= kPagesInIdleRound;
    pages_in_last_round_ = std::exchange(pages_in_round_, 0);
  }
  next_page_ = page + 1;
  ++pages_in_round_;
  ++counts_.pages;
  section_has_pages_ = true;
}

uint64_t StreamFilter::pages_left_in_first_round() const {
  return pages_in_last_round_ ? 0 : total_pages_ - next_page_;
}

void StreamFilter::check_complete() const {
  if (stage_ != Stage::kComplete) {
    throw Error(Error::kCorrupt, "QEMU's migration stream was cut short");
  }
}

void StreamFilter::replace_small_blocks(const SmallBlocks& blocks) {
  check_complete();
  static constexpr char kZeros[kPageSize] = {};
  for (size_t index = 0; index < blocks_.size(); ++index) {
    const RamBlock& block = blocks_[index];
    if (block.bytes > kMaxSmallBlockBytes) continue;
    const auto found = blocks.find(block.name);
    if (found == blocks.end() || found->second.size() != block.bytes) {
      throw Error(Error::kConflict, "its RAM block \"{}\" was removed or resized during its move",
                  plain_ascii(block.name));
    }
    for (uint64_t offset = 0; offset < block.bytes; offset += kPageSize) {
      const auto page = std::string_view(found->second).substr(offset, kPageSize);
      const bool is_zero = page == std::string_view(kZeros, kPageSize);
      small_pages_[{index, offset}] = page.substr(0, is_zero ? 1 : kPageSize);
    }
  }
}

SmallBlocks StreamFilter::small_blocks_in(std::string_view stream, uint64_t memory_bytes) {
  constexpr size_t kPieceBytes = 64 * kKiB;  // so that little of the devices is copied
  StreamFilter filter(memory_bytes);
  for (size_t at = 0; at < stream.size() && filter.next_ != Next::kDevices; at += kPieceBytes)
    filter.feed(stream.substr(at, kPieceBytes));
  if (filter.next_ != Next::kDevices) filter.check_complete();
  SmallBlocks blocks;
  for (const RamBlock& block : filter.blocks_) {
    if (block.bytes <= kMaxSmallBlockBytes) blocks.try_emplace(block.name, block.bytes, '\0');
  }
  for (const auto& [place, content] : filter.small_pages_)
    blocks.at(filter.blocks_[place.first].name).replace(place.second, content.size(), content);
  return blocks;
}

std::string StreamFilter::run_state() const {
  // The section's name, instance and version. The length of the word follows, and then the word.
  constexpr std::string_view kSection("\013globalstate\0\0\0\0\0\0\0\1", 20);
  constexpr size_t kMaxWordBytes = 32;
  const size_t at = devices_.rfind(kSection);
  if (at == std::string::npos || devices_.size() < at + kSection.size() + 4) return "";
  const std::string word = devices_.substr(at + kSection.size() + 4, kMaxWordBytes);
  return plain_ascii(word.substr(0, word.find('\0')));
}

std::string StreamFilter::result(std::vector<size_t>* offsets) const {
  check_complete();
  std::string out = header_;
  if (announces_switchover_) {
    append_number(out, kCommand, 1);
    append_number(out, kSwitchoverStart, 2);
    append_number(out, 0, 2);
  }
  append_number(out, kEnd, 1);
  append_number(out, ram_section_.value_or(0), 4);
  std::optional<size_t> last_block;
  for (const auto& [place, content] : small_pages_) {
    const auto [block, offset] = place;
    const bool is_same = std::exchange(last_block, block) == block;
    const uint64_t kind = content.size() == kPageSize ? kWholePage : kZeroPage;
    append_number(out, offset | kind | (is_same ? uint64_t{kSameBlock} : 0), 8);
    if (!is_same) {
      append_number(out, blocks_[block].name.size(), 1);
      out += blocks_[block].name;
    }
    if (offsets != nullptr && kind == kWholePage) offsets->push_back(out.size());
    out += content;
  }
  append_number(out, kEndOfSection, 8);
  if (!is_of_old_machine_) {
    append_number(out, kFooter, 1);
    append_number(out, ram_section_.value_or(0), 4);
  }
  out += devices_;
  return out;
}

}  // namespace gangway::libvirt
