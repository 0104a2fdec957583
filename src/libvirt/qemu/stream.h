// QEMU's migration stream, as QEMU 7.2 to 10.0 write it with no optional feature but the return
// path. Numbers are big-endian.
//
//   "QEVM" 3, the machine's type
//   commands       to open and test the return path
//   START "ram"    the name and size of each RAM block
//   FULL ...       for each virtio-mem, from QEMU 8 on: which of its blocks are plugged
//   PART ...       pages, round after round, while the guest runs
//   END            the last pages; the guest has stopped, and its I/O has ended
//   FULL ...       the devices. They have no lengths, so nothing after END can be parsed
//   EOF, and a description of the devices in JSON, with its length
//
// Machine types up to 2.3 leave out their type and the sections' footers, and those up to 2.2 the
// description.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/units.h"

namespace gangway::libvirt {

// Gangway moves the larger RAM blocks itself: the guest's RAM, a display's memory, and OVMF. The
// others are part of the device state. They include the ACPI tables, whose size loading may change.
constexpr uint64_t kMaxSmallBlockBytes = 2 * kMiB;
constexpr size_t kMaxSmallBlocksBytes = 96 * kMiB;       // together
using SmallBlocks = std::map<std::string, std::string>;  // their content, by name

// How an error begins that the same QEMU would cause again.
inline constexpr char kUnknownStream[] = "QEMU's migration stream is garbled or of an unknown kind";

// Reads QEMU's stream, and makes a short one that has no pages of large blocks, and only the last
// version of the other pages. It does no I/O, and does not trust the stream.
class StreamFilter {
 public:
  // The large blocks must have this many bytes together.
  explicit StreamFilter(uint64_t memory_bytes) : memory_bytes_(memory_bytes) {}

  // Takes the next bytes. Throws Error::kCorrupt if they are garbled or of an unknown kind.
  void feed(std::string_view bytes);

  // An old machine's stream may be known to be complete only when QEMU has closed it. Only QEMU's
  // own verdict then shows whether it was cut short.
  bool is_of_old_machine() const { return is_of_old_machine_; }
  void note_end();

  enum class Stage {
    kHeader,
    kRunning,   // the RAM blocks are known, and QEMU sends their pages
    kStopped,   // QEMU has stopped the guest
    kComplete,  // QEMU has sent everything, and waits for an answer on the return path
  };
  Stage stage() const { return stage_; }
  // In kRunning: how many pages QEMU has yet to send for the first time.
  uint64_t pages_left_in_first_round() const;
  // In kRunning: whether QEMU's rounds have become short, or no longer shrink.
  bool has_caught_up() const { return has_caught_up_; }
  // Whether QEMU has found next to nothing to send, since the last such call.
  bool has_been_idle() { return std::exchange(has_been_idle_, false); }
  void forget_catching_up() { has_caught_up_ = has_been_idle_ = false; }
  struct Counts {
    uint64_t pages = 0;
    uint64_t sections = 0;
    uint64_t empty_sections = 0;
  };
  Counts counts() const { return counts_; }  // of RAM, so far

  // At the end of the stream. These throw Error::kCorrupt unless the stage is kComplete.
  void check_complete() const;
  // Puts these in place of the small blocks that the stream had. Throws Error::kConflict if one is
  // missing, or has another size.
  void replace_small_blocks(const SmallBlocks& blocks);
  // The short stream. `offsets` gets the place of each page in it that is not zero.
  std::string result(std::vector<size_t>* offsets = nullptr) const;
  // In kComplete: QEMU's word for the state in which it found the guest when it began to save the
  // devices, such as "running" or "paused". The oldest machine types leave those two out.
  std::string run_state() const;

  // What loading a short stream must put into the small blocks. It throws as feed() does.
  static SmallBlocks small_blocks_in(std::string_view stream, uint64_t memory_bytes);

 private:
  struct RamBlock {
    std::string name;
    uint64_t first_page;  // counted through all blocks, in the stream's order
    uint64_t bytes;
  };
  class Cursor;

  // Each reads one record. It changes nothing, and returns false, if the record is not whole yet.
  bool read_record(Cursor& in);
  bool read_magic(Cursor& in);
  bool read_section_header(Cursor& in);
  bool read_section_start(Cursor& in);
  bool read_plugged_blocks(Cursor& in, uint64_t id);
  bool read_command(Cursor& in);
  bool read_ram_record(Cursor& in);
  bool read_blocks(Cursor& in, uint64_t total_bytes);
  bool read_page(Cursor& in, uint64_t offset, uint64_t flags);
  bool read_footer(Cursor& in, uint64_t id) const;
  bool read_end_of_section(Cursor& in);
  void read_devices(std::string_view bytes);
  void count_page(uint64_t page);

  const uint64_t memory_bytes_;
  Stage stage_ = Stage::kHeader;
  enum class Next { kMagic, kSection, kRamRecord, kDevices };
  Next next_ = Next::kMagic;
  bool is_of_old_machine_ = false;
  std::string partial_;  // the start of a record
  size_t to_skip_ = 0;   // of a page of a large block

  std::optional<uint32_t> ram_section_;
  std::vector<RamBlock> blocks_;
  std::optional<size_t> last_block_;
  uint64_t total_pages_ = 0;

  uint64_t next_page_ = 0;  // a lower one begins a new round
  uint64_t pages_in_round_ = 0;
  std::optional<uint64_t> pages_in_last_round_;
  bool has_caught_up_ = false;
  bool section_has_pages_ = false;
  bool has_been_idle_ = false;
  Counts counts_;

  std::string header_;  // all that is kept of the stream until its first page
  bool announces_switchover_ = false;
  std::map<std::pair<size_t, uint64_t>, std::string> small_pages_;  // by block and offset
  std::string devices_;
};

}  // namespace gangway::libvirt
