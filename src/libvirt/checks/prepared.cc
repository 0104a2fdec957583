#include "libvirt/checks/prepared.h"

#include "base/lists.h"

namespace gangway::libvirt {

constexpr char kIsPrepared[] = "prepared by its manager";

std::shared_ptr<void> Preparations::add(const std::string& uuid,
                                        const guest::DomainHost::Prepared& prepared) {
  std::vector<std::string> entries = prepared.writes;
  std::erase_if(entries, [](const std::string& path) { return !path.starts_with('/'); });
  for (const std::string& path : prepared.reads) entries.push_back(kOnlyToRead + path);
  for (const std::string& path : prepared.writes) {
    if (!prepared.is_by_manager) entries.push_back(kBrought + path);
  }
  for (const std::string& tap : prepared.taps) entries.push_back("tap " + tap);
  if (prepared.is_by_manager) entries.emplace_back(kIsPrepared);
  auto kept = std::make_shared<std::vector<std::string>>(std::move(entries));
  const std::lock_guard lock(mutex_);
  std::erase_if(entries_, [](const auto& each) { return each.second.expired(); });
  entries_.emplace(uuid, kept);
  return kept;
}

guest::Settings Preparations::added_to(guest::Settings settings, const std::string& uuid) {
  const std::lock_guard lock(mutex_);
  for (auto [each, end] = entries_.equal_range(uuid); each != end; ++each) {
    if (const auto own = each->second.lock())
      settings.allow.insert(settings.allow.end(), own->begin(), own->end());
  }
  return settings;
}

pugi::xml_document with_own_taps(pugi::xml_node domain, const Allowed& allowed) {
  pugi::xml_document document;
  const pugi::xml_node copy = document.append_copy(domain);
  if (!has(allowed, kIsPrepared)) return document;
  for (const auto& found : copy.select_nodes("devices/interface[not(@type='vhostuser')]/target")) {
    pugi::xml_node target = found.node();
    const std::string tap = target.attribute("dev").value();
    if (!has(allowed, "tap " + tap))
      throw Error(Error::kCorrupt, "the tap {:.20} is of none of its ports on this host", tap);
    pugi::xml_attribute type = target.parent().attribute("type");
    if (type.value() != std::string_view("ethernet")) continue;
    type = "bridge";
    target.remove_attribute("managed");
  }
  return document;
}

}  // namespace gangway::libvirt
