#pragma once

#include <functional>
#include <vector>

#include "layout.h"
#include "spec.h"

namespace lab {

// One change to one page.
struct Edit {
  enum Kind : uint8_t {
    kReplace,  // with `origin`
    kPatch,    // overwrite a few bytes
    kFlip,     // change a few bytes for now
    kFlipBack,
  };
  Kind kind;
  bool untracked = false;
  uint32_t page;
  Origin origin;  // for the other kinds, its key decides which bytes, and its texture their values

  void apply(Page content) const;
};

// A run of pages that one direct read fills.
struct DirectRead {
  uint64_t run;  // its number in the guest's life, which decides its length and its content
  uint32_t first_page;
};

// The endless series of a guest's writes. It knows nothing of time or of memory, so that a running
// guest and a replay follow the very same one.
class Script {
 public:
  struct Revert {
    uint64_t due;  // the write that it precedes, at the latest
    uint64_t key;
    uint64_t page;
  };
  struct Position {
    uint64_t writes = 0;
    uint64_t echoes = 0;
    uint64_t direct_reads = 0;
    std::vector<Revert> reverts;  // at most kMaxRevert
  };
  // A revert puts the old bytes back within this many writes, and within about 100 ms, or else
  // just before the next write to its page. That is not counted as another write.
  static constexpr uint64_t kMaxRevert = 1024;

  explicit Script(const Spec& spec);

  // Takes one step, after any reverts that are due. A step is one write, or one direct read, each
  // of whose pages counts as a write.
  void advance(const std::function<void(const Edit&)>& edit,
               const std::function<void(const DirectRead&)>& read);
  double steps_for_each_write() const { return steps_for_each_write_; }  // on average

  // Any thread may call these two.
  uint32_t pages_in_run(uint64_t run) const;
  Origin page_of_run(uint64_t run, uint32_t index) const;

  const Position& position() const { return position_; }
  void seek(Position position) { position_ = std::move(position); }

 private:
  uint32_t pick_page(Random& random) const;
  Origin pick_pool_page(Random& random) const;

  Spec spec_;
  uint64_t seed_;
  uint64_t echo_seed_;
  uint64_t direct_seed_;
  uint32_t longest_run_;
  std::array<double, kWriteKinds> step_shares_;  // by WriteKind
  double steps_for_each_write_ = 1;
  Texture texture_;
  std::vector<Pool> pools_;
  uint64_t revert_writes_;

  // The hot pages are blocks strewn over the memory, a fixed stride apart.
  uint64_t hot_pages_;
  uint64_t block_pages_;
  uint64_t blocks_;
  uint64_t first_block_;
  uint64_t stride_;

  Position position_;
};

}  // namespace lab
