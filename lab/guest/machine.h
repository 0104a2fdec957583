#pragma once

#include <optional>
#include <span>
#include <string>

#include "direct_reader.h"
#include "event_log.h"
#include "script.h"

namespace lab {

// A guest's memory and device state: all that a move must carry.
class Machine final : public Subject {
 public:
  Machine(const Spec& spec, std::span<uint8_t> memory);  // which is all zero

  void boot();
  // Gives it a second mapping of the same memory, for its `untracked` writes.
  void set_untracked_mapping(std::span<uint8_t> mapping) { untracked_ = mapping; }
  void write();  // one step of the script; a direct read is only begun
  // A guest calls the first when it begins to run. It calls the second before it counts as paused,
  // and before save(), is_intact() or sha256().
  void prepare_reads();
  void finish_reads();
  uint64_t writes() const override { return script_.position().writes; }

  // Lets the guest run for this long, and returns how many steps fall due. Time and bursts are the
  // guest's own: they stand still while it is paused or held back.
  uint64_t pass(double seconds);
  double seconds_to_next_write() const;  // or to the next change of rate; may be infinite

  std::string save() const;
  void load(std::string_view state);

  // Whether no page has ever been changed by anything but write().
  bool is_intact() const { return sum_of_memory() == sum_; }
  std::string sha256() const override;

 private:
  struct Rate {
    double writes_a_second;
    double seconds;  // until it changes
  };
  Rate rate() const;
  uint64_t sum_of_memory() const;
  void start_read(const DirectRead& read);

  Spec spec_;
  std::span<uint8_t> tracked_;
  std::span<uint8_t> untracked_;
  Script script_;
  std::optional<DirectReader> reader_;
  uint32_t read_first_ = 0;  // the pages of the read in flight
  uint32_t read_pages_ = 0;
  uint64_t sum_ = 0;    // of hash(page number, content), kept up to date by write()
  double cycle_ = 0;    // seconds since the last burst began
  double accrued_ = 0;  // the part of the next write that is already due
};

}  // namespace lab
