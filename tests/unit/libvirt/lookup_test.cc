#include <dlfcn.h>
#include <gmock/gmock.h>
#include <libvirt/virterror.h>

#include <atomic>

#include "libvirt/checks/check_needs.h"
#include "libvirt/checks/needs.h"
#include "libvirt/connection/xml.h"

namespace {

// The connections whose link to the other daemons is broken, as after a restart of those.
std::atomic<virConnectPtr> broken;
std::atomic<bool> all_are_broken;

template <typename T>
T* unless_broken(const char* function, virConnectPtr connection, const char* name) {
  if (connection != broken && !all_are_broken)
    return reinterpret_cast<T* (*)(virConnectPtr, const char*)>(::dlsym(RTLD_NEXT, function))(
        connection, name);
  virConnectOpen("test:///no/such/file");  // which leaves an error that says nothing of absence
  return nullptr;
}

}  // namespace

extern "C" [[gnu::visibility("default")]] virNetworkPtr virNetworkLookupByName(virConnectPtr conn,
                                                                               const char* name) {
  return unless_broken<virNetwork>(__func__, conn, name);
}

extern "C" [[gnu::visibility("default")]] virStoragePoolPtr virStoragePoolLookupByName(
    virConnectPtr conn, const char* name) {
  return unless_broken<virStoragePool>(__func__, conn, name);
}

namespace gangway::libvirt {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// libvirt's test driver has the network "default" and the pool "default-pool".
class Lookups : public testing::Test {
 protected:
  ~Lookups() override { broken = nullptr, all_are_broken = false; }

  virConnectPtr handle() {
    return connection_.call("", "", [](virConnectPtr to) { return to; });
  }
  std::vector<std::string> ask() {
    return check_needs(connection_, {"network default", "network lan", "volume any default-pool/a"},
                       {});
  }

  Connection connection_{"test:///default"};
};

TEST_F(Lookups, OutlastARestartOfTheDaemonThatAnswersThem) {
  broken = handle();
  const auto kept = own(broken.load(), virConnectClose);  // or the next might get its address
  virConnectRef(broken);
  EXPECT_THAT(ask(), ElementsAre("", "has no network lan", "has no volume default-pool/a"));
  EXPECT_NE(handle(), broken.load());
}

TEST_F(Lookups, ThatFailAreNotTakenForAbsence) {
  all_are_broken = true;
  EXPECT_THAT(ask(), testing::Each(HasSubstr("cannot tell")));
  const auto add_needs = [](virConnectPtr to) {
    std::set<std::string> needs;
    const pugi::xml_document next = parse_xml(
        "<domain><devices><interface><source network='default'/></interface></devices></domain>");
    Needs(to).add_for_next_boot(next.first_child(), needs);
  };
  EXPECT_THROW(connection_.call("", "", add_needs), Error);
}

}  // namespace
}  // namespace gangway::libvirt
