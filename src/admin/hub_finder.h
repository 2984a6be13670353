// Finds the hubs that answer, without waiting for those that don't.
#pragma once

#include <functional>
#include <list>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "client/reader/hub_channel.h"
#include "folder/cluster_folder.h"
#include "net/channel.h"
#include "proto/reader.pb.h"

namespace headwater {

// It dials all the hubs at once, and keeps its connections between calls.
class HubFinder {
 public:
  struct Hub {
    RegionId region = 0;
    std::string address;
    TlsContext tls;
    bool led = false;  // Whether it hears a leader.
  };

  struct Need {
    std::optional<std::uint64_t> version;
    bool values = false;     // Those come from every stripe's machine.
    bool allow_old = false;  // If none has recovered, one that has rebuilt a version will do.
  };

  // `timeout` is how long to go on asking while no hub has answered. `holder` takes the place of
  // the folder's credentials.
  HubFinder(const ClusterFolder& cluster, const std::vector<RegionId>& regions, Duration timeout,
            const std::optional<TlsContext>& holder = {});

  // The picture of a hub that no other is known to be ahead of, with its gaps filled by hubs that
  // can be dialed.
  // Nothing if none answers. With `once`, it doesn't ask again those that turn it away.
  std::optional<proto::Picture> Look(proto::Look::Sites sites, bool once);
  // A hub that has recovered and takes the command. If possible, it hears a leader, is not behind,
  // and has the version. Once some addresses are `tried`, it looks only briefly for another.
  std::optional<Hub> FindServing(const Need& need, const std::set<std::string>& tried = {});
  // A hub that gives its model, which has reached that version. It waits for about a second.
  std::optional<Hub> FindHolding(std::uint64_t version);
  // Why no hub was found.
  [[nodiscard]] Error Failure(const ClusterFolder& cluster, std::string what) const;

  // Why dialing this region has given nothing so far. Empty if it wasn't tried.
  [[nodiscard]] std::string Trouble(RegionId region) const;

 private:
  // To one machine.
  struct Line {
    RegionId region = 0;
    bool home = false;  // Where the head begins.
    std::string address;
    Result<TlsContext> tls;
    std::shared_ptr<Channel> channel;
    bool busy = false;
    // These are of the present call.
    bool asked = false;
    bool asked_for_cluster = false;
    std::optional<proto::Picture> picture;
    std::string error;
    bool refused = false;  // Asking again won't help.
  };
  using Test = std::function<bool(const Line&)>;

  // Repeats `search` until it finds, every machine has refused, or the timeout has passed.
  void Persist(const std::function<bool()>& search);
  void Forget();
  void Ask(Line& line, bool cluster);
  asio::awaitable<void> Run(Line& line, proto::Question question);
  asio::awaitable<Result<proto::Picture>> Exchange(Line& line, const proto::Question& question);
  // Both also end when no line is busy.
  void RunUntil(const std::function<bool()>& done, Duration most);
  void Probe(const std::function<bool(RegionId)>& wanted, const std::function<bool()>& done,
             Duration most);
  Line* First(const Test& test);
  // Of those that take the present command.
  Line* FirstWilling(const std::function<bool(const proto::Picture&)>& test);
  [[nodiscard]] std::string Refusal(const proto::Picture& picture) const;
  Line* Answered(RegionId region);
  Line* Survey();
  void FillGaps(proto::Picture& picture);
  Line* SurveyAt(RegionId region);

  asio::io_context io_;
  Duration timeout_;
  proto::Look::Sites sites_ = proto::Look::TROUBLED_SITES;
  bool needs_values_ = false;
  std::list<Line> lines_;
  Line* source_ = nullptr;  // Of the last picture.
};

// Fails if the hubs know of a region or a machine that the folder's cluster file lacks, which a
// command to every machine would miss. No revocation voids the `authority`, so with that it waits
// for an answer.
Status CheckListsAllMachines(const ClusterFolder& cluster, Duration timeout,
                             const std::optional<TlsContext>& authority = {});

// As HubView::Acknowledged. `timeout` is the channel's.
Result<proto::Answer::Acknowledged> AskAcknowledged(HubChannel& hub, Duration timeout);

}  // namespace headwater
