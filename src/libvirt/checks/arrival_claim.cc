#include "libvirt/checks/arrival_claim.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "libvirt/checks/neighbours.h"
#include "libvirt/connection/xml.h"

namespace gangway::libvirt {
namespace {

struct Claims {
  std::mutex mutex;
  std::condition_variable released;
  std::set<std::string> names;
};

Claims& claims() {
  static auto* all = new Claims;
  return *all;
}

}  // namespace

ArrivalClaim::ArrivalClaim(std::string_view xml)
    : names_(exclusive_names_of(parse_foreign_xml(xml).child("domain"))) {
  const auto are_free = [&] {
    return std::ranges::none_of(names_, [](auto& name) { return claims().names.contains(name); });
  };
  std::unique_lock lock(claims().mutex);
  if (!claims().released.wait_for(lock, Connection::kTimeout / 2, are_free))
    throw Error(Error::kConflict, "another domain with one of its files is still arriving");
  claims().names.insert(names_.begin(), names_.end());
}

ArrivalClaim::~ArrivalClaim() {
  const std::lock_guard lock(claims().mutex);
  for (const std::string& name : names_) claims().names.erase(name);
  claims().released.notify_all();
}

}  // namespace gangway::libvirt
