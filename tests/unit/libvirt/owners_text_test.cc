// Whatever an owner writes into a domain's metadata, title or description changes no result.
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "libvirt/checks/access.h"
#include "libvirt/checks/foreign_xml.h"
#include "libvirt/checks/neighbours.h"
#include "libvirt/inventory/description.h"
#include "libvirt/migration/offered_xml.h"
#include "libvirt/storage/open_disks.h"
#include "libvirt/storage/variables_file.h"

namespace gangway::libvirt {
namespace {

using testing::HasSubstr;

std::string domain_xml(const std::string& name, const std::string& owners_text = "") {
  return fmt::format(R"(<domain type='kvm'>
  <name>{0}</name>
  <uuid>{0}</uuid>
  {1}
  <memory unit='KiB'>2048</memory>
  <currentMemory unit='KiB'>1024</currentMemory>
  <os><nvram>/var/lib/libvirt/qemu/nvram/{0}_VARS.fd</nvram></os>
  <devices>
    <disk type='file'><driver type='qcow2'/><source file='/images/{0}'/><target dev='vda'/>
      <backingStore type='file'><format type='qcow2'/>
        <source file='/images/{0}-base'>
          <dataStore type='file'><source file='/images/{0}-data'/></dataStore></source>
        <backingStore/></backingStore></disk>
    <graphics type='vnc' socket='/run/{0}.vnc'/>
    <serial type='unix'><source path='/run/{0}.serial'/><log file='/var/log/{0}'/></serial>
  </devices>
</domain>)",
                     name, owners_text);
}

std::vector<std::string> owners_texts() {
  const std::string labels =
      "<metadata><g:guest xmlns:g='urn:gangway:guest' tenant='bank' isolated='true'/></metadata>";
  const std::string neighbour = domain_xml("bank", labels);
  const std::string escaped = absl::StrReplaceAll(neighbour, {{"<", "&lt;"}});
  return {"<metadata><t:copy xmlns:t='urn:t'>" + neighbour + "</t:copy></metadata>",
          "<metadata><t:copy xmlns:t='urn:t'><![CDATA[" + neighbour + "]]></t:copy></metadata>",
          "<metadata><t:copy xmlns:t='urn:t'><!--" + neighbour + "--></t:copy></metadata>",
          "<title>/images/bank</title><description>" + escaped + "</description>",
          "<metadata><t:a xmlns:t='urn:t'><!--<currentMemory--><![CDATA[\n --></t:a></metadata>"
          "<os><nvram>/bank</nvram></os><metadata><t:a><![CDATA[ ]]></t:a></metadata>"};
}

// Every check is a query, so this stands for all of them.
std::vector<std::string> all_that_queries_find(const pugi::xml_document& document) {
  std::vector<std::string> found;
  for (const pugi::xpath_node& each : document.select_nodes("//*|//@*|//text()"))
    found.push_back(pugi::xpath_query("concat(name(), ' ', .)").evaluate_string(each));
  return found;
}

TEST(OwnersText, IsHiddenFromEveryQuery) {
  for (const char* around : {"{}", "<domstatus>{}</domstatus>",  // as libvirt keeps a domain
                             "<domainsnapshot>{}</domainsnapshot>"}) {
    const auto with = [&](const std::string& text) {
      return fmt::format(fmt::runtime(around), domain_xml("shop", text));
    };
    const auto expected = all_that_queries_find(parse_xml(with("")));
    for (const std::string& text : owners_texts()) {
      EXPECT_EQ(all_that_queries_find(parse_xml(with(text))), expected);
      pugi::xml_document loaded;
      loaded.load_string(with(text).c_str());
      EXPECT_EQ(all_that_queries_find(sealed(std::move(loaded))), expected);
    }
  }
}

TEST(OwnersText, ChangesNothingThatAMoveReads) {
  const auto results_of = [](const std::string& xml) {
    const pugi::xml_document offered = parse_foreign_xml(hardware_of(with_chains(xml, xml)));
    const pugi::xml_node domain = offered.child("domain");
    return std::tuple(all_that_queries_find(offered), read_definition(domain).SerializeAsString(),
                      variables_file_of(domain), accesses_of(nullptr, domain),
                      exclusive_names_of(domain));
  };
  for (const std::string& text : owners_texts())
    EXPECT_EQ(results_of(domain_xml("shop", text)), results_of(domain_xml("shop")));
}

TEST(OwnersText, IsComparedDuringAMoveAndTheBalloonIsNot) {
  for (const std::string& text : owners_texts()) {
    const std::string xml = domain_xml("shop", text);
    std::string inflated = xml;
    EXPECT_EQ(hardware_of(inflated.replace(xml.rfind("1024"), 4, "512")), hardware_of(xml));
    EXPECT_NE(hardware_of(absl::StrReplaceAll(xml, {{"bank", "bar"}})), hardware_of(xml));
  }
}

TEST(OwnersText, ArrivesWholeHoweverManyNodesItHas) {
  std::string text = "<metadata><a><?metadata <b/>?><![CDATA[?>]]>";
  for (int i = 0; i < 30'000; ++i) text += "<b/>";
  text += "</a></metadata>";
  const std::string xml = "<domain><uuid>u</uuid>" + text + "</domain>";
  EXPECT_TRUE(checked_xml(nullptr, with_chains(xml, xml), "u", {}) == xml);
}

TEST(OwnersText, CannotBeForgedByAnotherHost) {
  EXPECT_EQ(checked_xml(nullptr, "<domain><uuid>u</uuid><?metadata <devices/>?></domain>", "u", {}),
            "<domain><uuid>u</uuid></domain>");
}

TEST(OwnersText, LosesOnlyTheElementThatIsRemoved) {
  const pugi::xml_document xml =
      parse_xml("<domain><metadata><a xmlns='urn:a'/><!-- b --><c/></metadata></domain>");
  EXPECT_TRUE(Metadata(xml.first_child()).element("urn:a"));
  remove_from_metadata(xml.first_child(), "urn:a");
  EXPECT_THAT(print_xml(xml.first_child()), HasSubstr("<metadata><!-- b --><c/></metadata>"));
}

}  // namespace
}  // namespace gangway::libvirt
