#include "guest/libvirt/definition/moved_disks.h"

#include "base/lists.h"
#include "guest/libvirt/definition/description.h"

namespace gangway::guest::libvirt {
namespace {

std::string target_of(pugi::xml_node disk) { return disk.child("target").attribute("dev").value(); }

std::string location_of(pugi::xml_node disk) {
  std::string location;
  for (const char* key : {"file", "dev", "pool", "volume", "protocol", "name"})
    location += std::string(disk.child("source").attribute(key).value()) + '\0';
  for (const pugi::xml_node host : disk.child("source").children("host")) {
    for (const char* key : {"name", "socket"})
      location += std::string(host.attribute(key).value()) + '\0';
  }
  return location;
}

// Calls `visit` with each hard disk of `next` whose counterpart in `live` is in another place.
void visit_differing(pugi::xml_node live, pugi::xml_node next,
                     const std::function<void(pugi::xml_node, pugi::xml_node running)>& visit) {
  for (const pugi::xml_node disk : next.child("devices").children("disk")) {
    if (disk.attribute("device").as_string("disk") != std::string_view("disk")) continue;
    for (const pugi::xml_node running : live.child("devices").children("disk")) {
      if (target_of(running) == target_of(disk) && location_of(running) != location_of(disk))
        visit(disk, running);
    }
  }
}

void copy_attribute(pugi::xml_node from, pugi::xml_node to, const char* name) {
  to.remove_attribute(name);
  if (from.attribute(name)) to.append_copy(from.attribute(name));
}

// The running disk's labels may be those of its move, so the definition keeps its own.
void follow(pugi::xml_node disk, pugi::xml_node running) {
  const pugi::xml_node old = disk.child("source");
  disk.remove_child("backingStore");
  pugi::xml_node source = disk.append_copy(running.child("source"));
  for (pugi::xml_node layer : {source, disk.append_copy(running.child("backingStore"))}) {
    for (const pugi::xpath_node& label : layer.select_nodes(".//seclabel"))
      label.parent().remove_child(label.node());
    for (const pugi::xpath_node& numbered : layer.select_nodes("descendant-or-self::*[@index]"))
      numbered.node().remove_attribute("index");
  }
  if (!source.attribute("protocol")) {
    for (const pugi::xml_node label : old.children("seclabel")) source.append_copy(label);
  }
  disk.remove_child(old);
  for (const char* of_source : {"encryption", "auth"}) {  // libvirt has these in either place
    disk.remove_child(of_source);
    disk.append_copy(running.child(of_source));
  }
  copy_attribute(running, disk, "type");
  if (!disk.child("driver")) disk.append_child("driver").append_attribute("name") = "qemu";
  copy_attribute(running.child("driver"), disk.child("driver"), "type");
}

}  // namespace

void note_other_disks(pugi::xml_node live, pugi::xml_node next, proto::SavedDomain& saved) {
  visit_differing(live, next, [&](pugi::xml_node disk, pugi::xml_node) {
    saved.add_other_disks(target_of(disk));
  });
}

std::string with_moved_disks(const std::string& xml, const proto::SavedDomain& saved,
                             std::string_view live_xml) {
  const pugi::xml_document next = parse_xml(xml), live = parse_xml(live_xml);
  bool has_moved = false;
  visit_differing(live.child("domain"), next.child("domain"),
                  [&](pugi::xml_node disk, pugi::xml_node running) {
                    if (has(saved.other_disks(), target_of(disk))) return;
                    // The running disk was checked only for the access that it has, and another
                    // host has written `saved`.
                    const char* const kOnlyRead = "readonly|transient|self::*[@device!='disk']";
                    if (running.select_node(kOnlyRead) && !disk.child("readonly")) return;
                    follow(disk, running);
                    has_moved = true;
                  });
  return has_moved ? print_xml(next.child("domain")) : xml;
}

std::string with_missed_disks(const std::string& defined, std::string_view written,
                              proto::SavedDomain saved, std::string_view live_xml) {
  const pugi::xml_document next = parse_xml(defined), live = parse_xml(live_xml);
  const pugi::xml_document before = parse_xml(written);
  const auto is_missed = [&](pugi::xml_node disk, pugi::xml_node running) {
    for (const pugi::xml_node old : before.child("domain").child("devices").children("disk")) {
      if (target_of(old) == target_of(disk) && location_of(old) == location_of(disk)) return true;
    }
    while ((running = running.child("backingStore")).child("source")) {
      if (location_of(running) == location_of(disk)) return true;
    }
    return false;
  };
  visit_differing(live.child("domain"), next.child("domain"),
                  [&](pugi::xml_node disk, pugi::xml_node running) {
                    if (!is_missed(disk, running)) saved.add_other_disks(target_of(disk));
                  });
  return with_moved_disks(defined, saved, live_xml);
}

}  // namespace gangway::guest::libvirt
