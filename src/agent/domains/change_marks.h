#pragma once

#include "agent/domains/libvirt.h"
#include "agent/domains/notes.h"
#include "agent/local_guests.h"

namespace gangway::agent {

// Keeps a mark beside a domain's disks while the domain has a change that the ledger lacks. A host
// that is cut off from the cluster may still reach its storage. If it then loses power, the mark
// keeps others from booting the older definition. It lives as long as the loop runs. Loop only.
class ChangeMarks {
 public:
  ChangeMarks(Libvirt& libvirt, const DomainNotes& notes, LocalGuests& guests)
      : libvirt_(libvirt), notes_(notes), guests_(guests) {}

  // The ledger has this description. note_described() and note_stamp() compare with it.
  void note_published(const guest::LocalGuest& instance,
                      const guest::DomainHost::Description& found);
  // For a domain that this daemon has not published. The ledger has the definition of that stamp.
  // It removes no mark, since an earlier daemon may have written one for a good reason.
  void note_earlier(const guest::LocalGuest& instance, const guest::DomainHost::Description& found,
                    uint64_t stamp);
  bool knows(const guest::LocalGuest& instance) const {
    return published_.contains(instance.instance());
  }
  void note_described(const guest::LocalGuest& instance,
                      const guest::DomainHost::Description& found);
  void note_stamp(const guest::LocalGuest& instance, uint64_t stamp);
  // For the domains that others have stopped and started again while no daemon was here.
  Task<> look_for_successors();

  void step();  // starts to write or remove the marks that are due

 private:
  struct Published {
    std::string uuid;
    uint64_t stamp = 0;
    uint64_t digest = 0;  // of the saved definition
    std::set<Path> disks;
    Time mark_at = Time::max();  // unless the ledger has the change by then
    std::set<Path> marked;       // the disks that may have a mark
    bool is_marked = false;      // all of `disks` have one
    Time next_try = Time::min();
    bool has_failed = false;
    bool has_differed = false;  // so the ledger may have got that, without an answer
    bool is_earlier = false;    // it is known only by note_earlier()
    bool is_succeeded = false;  // it is known only by look_for_successors()
  };

  bool is_forgotten(uint64_t instance, const Published& domain) const;
  Task<> set(uint64_t instance, Published& domain, bool is_changed);

  Libvirt& libvirt_;
  const DomainNotes& notes_;
  LocalGuests& guests_;
  Semaphore calls_{2};                       // storage that hangs must not take all threads
  std::map<uint64_t, Published> published_;  // by instance
};

}  // namespace gangway::agent
