#include "guest/vmm.h"

#include "base/error.h"
#include "guest/emulated/emulated.h"

namespace gangway::guest {
namespace {

Error unknown_kind(const proto::GuestDefinition& definition) {
  return {Error::kInvalid, "{} is of a kind that this host cannot run", definition.name()};
}

}  // namespace

std::unique_ptr<Vmm> start(const Settings& settings, const proto::GuestDefinition& definition,
                           const Path& directory, Start how, std::string_view) {
  if (definition.has_emulated()) return emulated::start(settings, definition, directory, how);
  throw unknown_kind(definition);
}

std::unique_ptr<Vmm> adopt(const Settings& settings, const proto::GuestDefinition& definition,
                           const Path& directory) {
  if (definition.has_emulated()) return emulated::adopt(settings, definition, directory);
  throw unknown_kind(definition);
}

bool writes_to_disk(const proto::GuestDefinition& definition) { return !definition.has_emulated(); }

}  // namespace gangway::guest
