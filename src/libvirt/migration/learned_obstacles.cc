#include "libvirt/migration/learned_obstacles.h"

namespace gangway::libvirt {
namespace {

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

void LearnedObstacles::note_if_lasting(const Error& error) {
  const std::string_view text = error.what();
  // A dump ends by itself, and may be a ResumeLatch.
  if (const size_t at = text.find(kBlockedByQemu);
      at != text.npos && text.find("dump-guest-memory") == text.npos)
    note(std::string(text.substr(at)));
}

std::string LearnedObstacles::recent() {
  const std::lock_guard lock(mutex_);
  return now() < stands_until_ ? recent_ : "";
}

}  // namespace gangway::libvirt
