#pragma once

#include <functional>
#include <memory>
#include <string>

namespace gangway::libvirt {

// Hears libvirt's events about all domains for as long as it lives, as DomainHost::watch() says. It
// has a thread and a connection of its own, and neither its start nor its end waits for libvirtd.
class DomainEvents {
 public:
  DomainEvents(const std::string& uri, std::function<void(std::string uuid)> changed);
  DomainEvents(const DomainEvents&) = delete;
  ~DomainEvents();

 private:
  struct Listener;
  class Subscription;

  const std::shared_ptr<Listener> listener_;
};

}  // namespace gangway::libvirt
