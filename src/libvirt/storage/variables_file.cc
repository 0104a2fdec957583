#include "libvirt/storage/variables_file.h"

#include "libvirt/storage/identity.h"

namespace gangway::libvirt {

Path variables_file_of(pugi::xml_node domain) {
  const pugi::xml_node nvram = domain.child("os").child("nvram");
  const pugi::xml_attribute file = nvram.child("source").attribute("file");
  const Path path = file ? file.value() : pugi::xpath_query(".").evaluate_string(nvram);
  return path.is_absolute() ? path : Path();
}

bool has_raw_variables(pugi::xml_node domain) {
  return !domain.select_node("os/nvram[@format!='raw']");
}

std::string why_variables_stay(pugi::xml_node domain) {
  if (has_raw_variables(domain) || !is_on_local_storage(variables_file_of(domain))) return "";
  return "it is suspended, and its firmware variables are in a qcow2 file that would stay behind; "
         "`virsh resume` it";
}

}  // namespace gangway::libvirt
