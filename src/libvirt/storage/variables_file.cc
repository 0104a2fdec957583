#include "libvirt/storage/variables_file.h"

#include "libvirt/storage/identity.h"

namespace gangway::libvirt {

bool has_writable_loader(pugi::xml_node domain) {
  return !!domain.select_node(
      "os[not(nvram)]/loader[@type='pflash'][not(@readonly='yes')][starts-with(., '/')]");
}

Path variables_file_of(pugi::xml_node domain) {
  if (has_writable_loader(domain)) return pugi::xpath_query("os/loader").evaluate_string(domain);
  const pugi::xml_node nvram = domain.child("os").child("nvram");
  const pugi::xml_attribute file = nvram.child("source").attribute("file");
  Path path = file ? file.value() : pugi::xpath_query(".").evaluate_string(nvram);
  if (path.is_absolute()) return path;
  // libvirt 9.0 chooses the file at each start, and never writes it into the definition.
  constexpr char kHasUsualFile[] =
      "os[@firmware='efi' or nvram or loader[@type='pflash'][@readonly='yes']]"
      "[not(nvram/source or loader[@stateless='yes' or @type='rom'])]";
  if (!domain.select_node(kHasUsualFile)) return {};
  return usual_variables_of(domain)[has_raw_variables(domain) ? 0 : 1];
}

std::array<Path, 2> usual_variables_of(pugi::xml_node domain) {
  const std::string stem = fmt::format("{}/{}_VARS.", kVariablesDirectory,
                                       pugi::xpath_query("name").evaluate_string(domain));
  return {stem + "fd", stem + "qcow2"};
}

bool has_raw_variables(pugi::xml_node domain) {
  return !domain.select_node(has_writable_loader(domain) ? "os/loader[@format!='raw']"
                                                         : "os/nvram[@format!='raw']");
}

std::string why_variables_stay(pugi::xml_node domain) {
  if (has_raw_variables(domain) || !is_on_local_storage(variables_file_of(domain))) return "";
  return "it is suspended, and its firmware variables are in a qcow2 file that would stay behind; "
         "`virsh resume` it";
}

}  // namespace gangway::libvirt
