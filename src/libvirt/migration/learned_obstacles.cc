#include "libvirt/migration/learned_obstacles.h"

#include "libvirt/qemu/stream.h"
#include "libvirt/qemu/throttle.h"

namespace gangway::libvirt {
namespace {

constexpr char kSavedOnce[] =
    "it is suspended, and QEMU does not save a suspended domain twice; `virsh resume` it, if only "
    "for a moment";
constexpr char kBlockedByQemu[] =
    "cannot migrate domain: ";             // libvirt's words, as for a VMDK image
constexpr Duration kRefusalStands = 1min;  // then a move may try whether a policy has been changed

}  // namespace

Error LearnedObstacles::note(std::string reason) {
  const std::lock_guard lock(mutex_);
  recent_ = std::move(reason);
  stands_until_ = now() + kRefusalStands;
  return {Error::kConflict, "{}", recent_};
}

Error LearnedObstacles::note_saved_while_suspended() {
  const std::lock_guard lock(mutex_);
  saved_at_turn_ = count_processor_turns(qemu_);
  return {Error::kConflict, "{}", kSavedOnce};
}

void LearnedObstacles::note_if_lasting(const Error& error) {
  const std::string_view text = error.what();
  if (text.starts_with(kUnknownStream)) note(fmt::format("{}; use `virsh migrate`", text));
  // A dump ends by itself, and may be a ResumeLatch.
  if (const size_t at = text.find(kBlockedByQemu);
      at != text.npos && text.find("dump-guest-memory") == text.npos)
    note(std::string(text.substr(at)));
}

std::string LearnedObstacles::recent() {
  const std::lock_guard lock(mutex_);
  return now() < stands_until_ ? recent_ : "";
}

// libvirt shows no difference after `virsh resume` and `virsh suspend`, but the kernel does.
std::string LearnedObstacles::while_suspended() {
  const std::lock_guard lock(mutex_);
  return saved_at_turn_ == count_processor_turns(qemu_) ? kSavedOnce : "";
}

}  // namespace gangway::libvirt
