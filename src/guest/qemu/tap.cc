#include "guest/qemu/tap.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/error.h"

namespace gangway::guest::qemu {

File open_tap(const std::string& bridge) {
  const auto control = [&](const File& file, unsigned long call, ifreq& request) {
    if (::ioctl(file.descriptor(), call, &request) != 0) {
      throw system_error("connecting a guest to the bridge " + bridge);
    }
  };
  const File socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq master{};
  bridge.copy(master.ifr_name, IFNAMSIZ - 1);
  control(socket, SIOCGIFMTU, master);

  File tap = File::open("/dev/net/tun", O_RDWR);
  ifreq port{};
  std::string_view("gangway%d").copy(port.ifr_name, IFNAMSIZ - 1);
  port.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  control(tap, TUNSETIFF, port);

  // A bridge takes the least MTU and the least address among its ports. Neither may change.
  port.ifr_mtu = master.ifr_mtu;
  control(socket, SIOCSIFMTU, port);
  control(socket, SIOCGIFHWADDR, port);
  port.ifr_hwaddr.sa_data[0] = '\xfe';
  control(socket, SIOCSIFHWADDR, port);

  control(socket, SIOCGIFINDEX, port);
  master.ifr_ifindex = port.ifr_ifindex;
  control(socket, SIOCBRADDIF, master);
  port.ifr_flags = IFF_UP;
  control(socket, SIOCSIFFLAGS, port);
  return tap;
}

}  // namespace gangway::guest::qemu
