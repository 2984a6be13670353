// `headwater issue`, `revoke` and `credentials`.
#include "cli/commands/credentials.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "admin/hub_finder.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "net/revocation_swap.h"
#include "store/records.h"

namespace headwater {
namespace {

struct Arguments {
  std::string dir;
  // These five name the holder of a credential.
  std::string region;
  std::string site;
  std::string reader;
  bool hub = false;
  bool for_operator = false;

  double days = 0;
  bool older = false;
  bool elsewhere = false;
  double timeout_s = 10;
  bool json = false;
};

using Days = std::chrono::duration<double, std::chrono::days::period>;

// For a hub's machines to take a file that was installed just now, and to prove it to each other.
constexpr Duration kRenewalTime = std::chrono::seconds(1);
constexpr Duration kForRemoved = std::chrono::seconds(2);

// Another command holds the list only while it writes it.
constexpr Duration kLongestTurn = std::chrono::seconds(30);
constexpr Duration kTurnPause = std::chrono::milliseconds(10);

Path RevokedFile(const ClusterFolder& cluster) {
  return cluster.authority().replace_filename(kRevokedFile);
}

Status AddRevocationsFrom(const TlsContext& tls, const Path& file) {
  const auto kept = ReadIfAny(file);
  HW_TRY(kept);
  const Status added = tls.AddRevocations(kept->value_or(""));
  if (added.ok()) return {};
  return Error{added.error().code, fmt::format("{}: {}", file.string(), added.error().message)};
}

// The run's authority, and what it has revoked.
struct Authority {
  // It writes nothing.
  static Result<Authority> Open(const ClusterFolder& cluster) {
    const auto pem = ReadFile(FileSystem::Real(), cluster.authority());
    if (!pem.ok()) {
      return Error{pem.error().code,
                   fmt::format("{}; credentials can be made and revoked only where the run's "
                               "authority is kept",
                               pem.error().message)};
    }
    const auto credential = IssueCredential(
        TextOf(*pem),
        {.run = cluster.config.run, .role = Role::kOperator, .issued_at = kDateOfAuthority});
    HW_TRY(credential);
    const auto tls = TlsContext::FromPem(*credential);
    HW_TRY(tls);
    tls->KeepAllRevocations([](const std::string& /*text*/) { return Status(); });
    HW_TRY(AddRevocationsFrom(*tls, RevokedFile(cluster)));
    return Authority{TextOf(*pem), *tls};
  }

  std::string pem;
  TlsContext tls;
};

// The only writer of the folder's list. Commands take turns, and each adds to what it finds then.
Status SaveRevocations(const ClusterFolder& cluster, std::string_view lines) {
  FileSystem& files = FileSystem::Real();
  const Path file = RevokedFile(cluster);
  auto lock = files.Lock(file.parent_path(), false);
  for (Duration left = kLongestTurn; !lock.ok() && lock.error().code == ErrorCode::kRefused;
       left -= kTurnPause) {
    if (left <= Duration::zero()) {
      return Error{ErrorCode::kRefused, "another `headwater revoke` is running; try again"};
    }
    files.Pause(kTurnPause);
    lock = files.Lock(file.parent_path(), false);
  }
  HW_TRY(lock);
  const auto authority = Authority::Open(cluster);
  HW_TRY(authority);
  authority->tls.KeepAllRevocations([file](const std::string& text) {
    return PublishFile(file, Readers::kAsBefore, AsBytes(text));
  });
  return authority->tls.AddRevocations(lines);
}

// Of the holder's credential in the folder.
Result<WallTime> IssuedAt(const ClusterFolder& cluster, const Identity& holder) {
  const auto held = TlsContext::Load(cluster.credential(holder));
  HW_TRY(held);
  return held->identity().issued_at;
}

// Later than all that is known of this holder, even if the clock has been set back.
WallTime NextMoment(const ClusterFolder& cluster, const Authority& authority,
                    const Identity& holder) {
  const auto issued_at = IssuedAt(cluster, holder);
  return std::max({WallNow(), authority.tls.VoidBefore(holder),
                   issued_at.ok() ? *issued_at : WallTime()}) +
         WallTime::duration(1);
}

Status Issue(const ClusterFolder& cluster, const Authority& authority, Identity holder) {
  holder.issued_at = NextMoment(cluster, authority, holder);
  holder.issuer_knew = authority.tls.VoidBefore(holder);
  auto credential = IssueCredential(authority.pem, holder);
  // So that its holder refuses them from its first dial on.
  if (credential.ok() && !MayOperate(holder)) *credential += authority.tls.revoked_hubs();
  return WriteNew(cluster.credential(holder), credential);
}

// The permit comes last, so that a crash leaves none for a start that has begun.
Status WriteStart(const ClusterFolder& cluster, const Result<std::string>& authority_pem) {
  HW_TRY(WriteNew(cluster.authority(), authority_pem));
  const auto authority = Authority::Open(cluster);
  HW_TRY(authority);
  return WriteNew(cluster.permit(), authority->tls.identity().starts.front() + "\n");
}

std::vector<Identity> HubsAndOperator(const ClusterFolder& cluster) {
  std::vector<Identity> holders;
  for (const RegionConfig& region : cluster.config.regions) {
    if (!region.removed) holders.push_back({cluster.config.run, Role::kHub, region.name});
  }
  if (Exists(cluster.authority())) holders.push_back({cluster.config.run, Role::kOperator});
  return holders;
}

int HoldersNamed(const Arguments& arguments) {
  return static_cast<int>(
      std::ranges::count(std::array{!arguments.site.empty(), !arguments.reader.empty(),
                                    arguments.hub, arguments.for_operator},
                         true));
}

Result<Identity> HolderOf(const ClusterFolder& cluster, const Arguments& arguments) {
  const bool regional = !arguments.for_operator && arguments.reader.empty();
  if (HoldersNamed(arguments) != 1 || regional == arguments.region.empty()) {
    return Error{ErrorCode::kInvalid,
                 "name one holder: --region R with --site NAME or --hub; --reader NAME; "
                 "or --operator"};
  }
  if (arguments.for_operator) return Identity{cluster.config.run, Role::kOperator};
  if (const std::string name = arguments.site + arguments.reader; !name.empty() && !IsName(name)) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("--{} must be a name of {}", regional ? "site" : "reader", kNameRule)};
  }
  if (!regional) return Identity{cluster.config.run, Role::kReader, "", arguments.reader};
  Identity holder{cluster.config.run, arguments.hub ? Role::kHub : Role::kSite, arguments.region,
                  arguments.site};
  // Another run with this authority may have had the region, and `add-region` may bring it back.
  if (!IsName(holder.region) || !(arguments.elsewhere || Exists(cluster.credential(holder))))
    HW_TRY(cluster.Find(holder.region));
  return holder;
}

// A revocation spares the credential of its very moment, so that one must not be void already.
Result<WallTime> MomentToSpare(const ClusterFolder& cluster, const Authority& authority,
                               const Identity& holder) {
  const auto held = TlsContext::Load(cluster.credential(holder));
  HW_TRY(held);
  if (!authority.tls.IsRevoked(held->identity())) return held->identity().issued_at;
  return Error{ErrorCode::kRefused,
               fmt::format("nothing was revoked, as --older would spare {}, which is void itself. "
                           "Renew it with `headwater issue`, and install it first",
                           cluster.credential(holder).string())};
}

// Adds a line to the folder's list, and returns its date.
Result<WallTime> Revoke(const ClusterFolder& cluster, const Identity& holder,
                        const Arguments& arguments) {
  const auto authority = Authority::Open(cluster);
  HW_TRY(authority);
  if (!holder.name.empty() && !arguments.elsewhere && !Exists(cluster.credential(holder))) {
    return Error{ErrorCode::kNotFound,
                 fmt::format("nothing was revoked, as this folder has no credential for {}. Check "
                             "the spelling with `headwater credentials`. If the file was deleted, "
                             "or issued in another folder, pass --elsewhere",
                             holder.Holder())};
  }
  auto before = arguments.older ? MomentToSpare(cluster, *authority, holder)
                                : NextMoment(cluster, *authority, holder);
  HW_TRY(before);
  const auto line = SignRevocation(authority->pem, holder, *before);
  HW_TRY(line);
  HW_TRY(SaveRevocations(cluster, *line));
  return before;
}

struct Delivery {
  std::string region;
  bool removed = false;
  std::vector<Status> machines;
};

// A removed region takes part until its hub has the file, but is most likely gone for good.
std::vector<Delivery> Deliver(const ClusterConfig& config, const TlsContext& tls,
                              const Arguments& arguments) {
  asio::io_context io;
  std::vector<Delivery> deliveries;
  deliveries.reserve(config.regions.size());
  for (const RegionConfig& region : config.regions) {
    Duration timeout = FromSeconds(arguments.timeout_s);
    if (region.removed && region.name != arguments.region) timeout = std::min(timeout, kForRemoved);
    std::vector<Status>& outcomes =
        deliveries.emplace_back(Delivery{region.name, region.removed}).machines;
    outcomes.reserve(region.machines.size());
    for (const MachineConfig& machine : region.machines) {
      asio::co_spawn(
          io,
          SwapRevocations(tls.Expecting(region.name).InBranch(config.branch()),
                          machine.site_address, timeout),
          [outcome = &outcomes.emplace_back()](const std::exception_ptr& thrown, Status status) {
            if (thrown) std::rethrow_exception(thrown);
            *outcome = std::move(status);
          });
    }
  }
  io.run();
  return deliveries;
}

// Any machine may be the next to admit a site, a spare too.
Status Report(const ClusterFolder& cluster, const std::vector<Delivery>& deliveries,
              const Arguments& arguments) {
  std::vector<std::string> missed;
  for (const auto& [region, removed, machines] : deliveries) {
    const auto failed = std::ranges::find_if_not(machines, &Status::ok);
    if (failed == machines.end()) {
      fmt::print("{}: in force\n", region);
      continue;
    }
    fmt::print("{}: {}{}\n", region, removed ? "it is removed, and hasn't confirmed: " : "",
               Printable(failed->error().message));
    if (!removed) missed.push_back(region);
  }
  if (missed.empty()) {
    const auto authority = Authority::Open(cluster);
    HW_TRY(authority);
    return CheckListsAllMachines(cluster, FromSeconds(arguments.timeout_s), authority->tls);
  }
  return Error{
      ErrorCode::kUnavailable,
      fmt::format("the revocations are saved, but not confirmed by {}. A machine gets them "
                  "from any other that it can reach. To check, run `headwater revoke {}`",
                  fmt::join(missed, ", "), cluster.dir.string())};
}

// What is wrong with the file itself, if it isn't what its place in the folder says.
std::string Misfit(const ClusterFolder& cluster, const Path& file, const TlsContext& held,
                   const Digest& authority) {
  const Identity holder = held.identity();
  if (holder.run != cluster.config.run) return fmt::format("is of run {:?}", holder.run);
  if (held.authority() != authority) return "is of another authority";
  for (RegionId id = 0; id < cluster.config.regions.size(); ++id) {
    const Identity hub{holder.run, Role::kHub, cluster.config.regions[id].name};
    if (file == cluster.credential(hub) && holder.Holder() != hub.Holder()) {
      return "is for " + holder.Holder();
    }
  }
  return "";
}

// Whether commands or hubs look for a credential there.
bool IsHoldersPlace(const ClusterFolder& cluster, const Path& file) {
  const std::string name = file.stem();
  std::vector<Identity> holders{{.role = Role::kOperator}, {.role = Role::kReader, .name = name}};
  for (const RegionConfig& region : cluster.config.regions) {
    holders.push_back({.role = Role::kHub, .region = region.name});
    holders.push_back({.region = region.name, .name = name});
  }
  return std::ranges::any_of(
      holders, [&](const Identity& each) { return cluster.credential(each) == file; });
}

std::string StateOf(const Identity& holder, const TlsContext& judge, const Path& file) {
  if (holder.shared()) return "shared, so void";
  if (!OfOneStart(judge.identity(), holder)) return "of another start";
  if (judge.IsRevoked(holder)) return "revoked";
  if (!judge.JudgeMember(holder).ok()) return "region removed";
  if (holder.expired()) return "expired";
  if (IsExposed(file)) return "readable by others";
  return holder.expires_at < WallNow() + kExpiryWarning ? "expires soon" : "valid";
}

}  // namespace

Status CheckMayTakeCredentials(const ClusterFolder& cluster, const ClusterFolder& earlier) {
  if (cluster.config.run != earlier.config.run) {
    return Error{
        ErrorCode::kInvalid,
        fmt::format("the credentials in {} are for a run named {:?}, not {:?}; leave out --run",
                    earlier.dir.string(), earlier.config.run, cluster.config.run)};
  }
  const auto authority = Authority::Open(earlier);
  HW_TRY(authority);
  if (!Exists(cluster.authority()) && cluster.CredentialFiles().empty()) return {};
  // An earlier call may have got that far.
  const auto own = Authority::Open(cluster);
  if (own.ok() && own->tls.authority() == authority->tls.authority() &&
      !OfOneStart(own->tls.identity(), authority->tls.identity())) {
    return {};
  }
  return Error{ErrorCode::kRefused,
               fmt::format("{} has other credentials already; start the new run in another folder",
                           cluster.dir.string())};
}

Result<std::string> RevocationsOf(const ClusterFolder& cluster, std::string_view more) {
  const auto authority = Authority::Open(cluster);
  HW_TRY(authority);
  HW_TRY(authority->tls.AddRevocations(cluster.config.revoked));
  const Status added = authority->tls.AddRevocations(more);
  if (!added.ok() && added.error().code != ErrorCode::kInvalid) return added.error();
  return authority->tls.revocations();
}

Status TakeCredentials(const ClusterFolder& cluster, const ClusterFolder& earlier) {
  const auto authority = Authority::Open(earlier);
  HW_TRY(authority);
  if (!Exists(cluster.authority())) {
    HW_TRY(WriteStart(cluster,
                      NextStart(authority->pem, cluster.config.run, EarlierSites::kAdmitted)));
  }
  for (const Path& file : earlier.CredentialFiles()) {
    const Path copy = cluster.dir / file.lexically_relative(earlier.dir);
    const auto text = ReadIfAny(file);
    HW_TRY(text);
    const auto holder = ReadIdentity(file);
    if (!*text || !holder.ok() || MayOperate(*holder) || holder->shared() || Exists(copy)) continue;
    HW_TRY(MakeFolders(FileSystem::Real(), copy.parent_path()));
    HW_TRY(PublishFile(copy, Readers::kOwner, AsBytes(**text)));
  }
  if (!cluster.config.revoked.empty()) HW_TRY(SaveRevocations(cluster, cluster.config.revoked));
  fmt::print("kept the sites' and readers' credentials of {}\n", earlier.dir.string());
  return {};
}

Status IssueMissing(const ClusterFolder& cluster, std::vector<Identity> holders) {
  std::erase_if(holders, [&](const Identity& each) { return Exists(cluster.credential(each)); });
  if (holders.empty()) return {};
  const auto authority = Authority::Open(cluster);
  HW_TRY(authority);
  for (const Identity& holder : holders) HW_TRY(Issue(cluster, *authority, holder));
  return {};
}

Status MakeMissingCredentials(const ClusterFolder& cluster) {
  // A second authority's credentials would not work with those of the first.
  if (cluster.CredentialFiles().empty() && !Exists(cluster.authority()))
    HW_TRY(WriteStart(cluster, MakeAuthority(cluster.config.run)));
  return IssueMissing(cluster, HubsAndOperator(cluster));
}

Status StartOver(const ClusterFolder& cluster) {
  const auto last = Authority::Open(cluster);
  HW_TRY(last);
  std::vector<Identity> holders = HubsAndOperator(cluster);
  for (const Path& file : cluster.CredentialFiles()) {
    const auto held = ReadIdentity(file);
    if (held.ok() && !MayOperate(*held) && file == cluster.credential(*held) &&
        !last->tls.IsRevoked(*held))
      holders.push_back(*held);
  }
  HW_TRY(WriteStart(cluster, NextStart(last->pem, cluster.config.run, EarlierSites::kRefused)));
  const auto authority = Authority::Open(cluster);
  HW_TRY(authority);
  for (const Identity& holder : holders) HW_TRY(Issue(cluster, *authority, holder));
  return {};
}

namespace {

Status RunIssue(const Arguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir);
  HW_TRY(cluster);
  auto holder = HolderOf(*cluster, arguments);
  HW_TRY(holder);
  if (!arguments.region.empty()) HW_TRY(cluster->FindMember(arguments.region));
  if (arguments.days > 0) {
    holder->expires_at = WallNow() + std::chrono::ceil<WallTime::duration>(Days(arguments.days));
  }
  const auto authority = Authority::Open(*cluster);
  HW_TRY(authority);
  return Issue(*cluster, *authority, *holder);
}

Status RunRevoke(const Arguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir);
  HW_TRY(cluster);
  const auto deliver = [&]() -> Result<std::vector<Delivery>> {
    const auto authority = Authority::Open(*cluster);
    HW_TRY(authority);
    // A line that one machine gives is still to be delivered to those that were quicker.
    for (;;) {
      const std::string given = authority->tls.revocations();
      auto deliveries = Deliver(cluster->config, authority->tls, arguments);
      HW_TRY(SaveRevocations(*cluster, authority->tls.revocations()));
      if (authority->tls.revocations() == given) return deliveries;
    }
  };
  if (HoldersNamed(arguments) == 0 && !arguments.older && arguments.region.empty()) {
    const auto deliveries = deliver();
    HW_TRY(deliveries);
    return Report(*cluster, *deliveries, arguments);
  }
  const auto holder = HolderOf(*cluster, arguments);
  HW_TRY(holder);
  // Another folder may have voided the one to spare.
  if (arguments.older) HW_TRY(deliver());
  const auto before = Revoke(*cluster, *holder, arguments);
  HW_TRY(before);
  fmt::print("revoked {} of {}\n", arguments.older ? "the older credentials" : "every credential",
             holder->Holder());
  if (arguments.older && arguments.hub) std::this_thread::sleep_for(kRenewalTime);
  auto deliveries = deliver();
  HW_TRY(deliveries);
  const auto authority = Authority::Open(*cluster);
  HW_TRY(authority);
  // The hubs knew of one with a later date, from another folder, and took that in place of this.
  if (!arguments.older && authority->tls.VoidBefore(*holder) > *before) {
    HW_TRY(Revoke(*cluster, *holder, arguments));
    deliveries = deliver();
    HW_TRY(deliveries);
  }
  return Report(*cluster, *deliveries, arguments);
}

// With the folder's revocations and removals. A hub's machine has no authority, only `any` of its
// credentials.
Result<TlsContext> JudgeIn(const ClusterFolder& cluster, const Path& any) {
  const auto authority = Authority::Open(cluster);
  auto judge = authority.ok() ? authority->tls : TlsContext::Load(any);
  HW_TRY(judge);
  judge->KeepAllRevocations([](const std::string& /*text*/) { return Status(); });
  HW_TRY(AddRevocationsFrom(*judge, RevokedFile(cluster)));
  AdmitOnlyRegionsOf(cluster.config, *judge);
  return judge;
}

Status RunCredentials(const Arguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir);
  HW_TRY(cluster);
  const std::vector<Path> files = cluster->CredentialFiles();
  if (files.empty()) {
    return Error{ErrorCode::kNotFound, fmt::format("{} holds no credential",
                                                   cluster->authority().parent_path().string())};
  }
  const auto judge = JudgeIn(*cluster, cluster->BestCredential(0));
  HW_TRY(judge);
  std::string misfits;
  for (const Path& file : files) {
    const auto held = TlsContext::Load(file);
    if (!held.ok()) {
      if (IsHoldersPlace(*cluster, file)) {
        misfits += "\n  " + held.error().message;
      } else {
        fmt::print(stderr, "warning: {}\n", held.error().message);
      }
      continue;
    }
    const Identity holder = held->identity();
    const std::string misfit = Misfit(*cluster, file, *held, judge->authority());
    if (!misfit.empty()) misfits += fmt::format("\n  {} {}", file.string(), misfit);
    const std::string state = misfit.empty() ? StateOf(holder, *judge, file) : "wrong file";
    if (!arguments.json) {
      fmt::print("{:<18}  until {}  {}\n", state, DateOf(holder.expires_at), holder.Holder());
      continue;
    }
    fmt::print("{}\n", OneLine({{"file", file.string()},
                                {"role", NameOf(holder.role)},
                                {"region", holder.region},
                                {"name", holder.name},
                                {"state", state},
                                {"days_left", Days(holder.expires_at - WallNow()).count()}}));
  }
  if (misfits.empty()) return {};
  return Error{ErrorCode::kInvalid,
               "not every credential fits this folder; copy the right ones from where `headwater "
               "init` ran:" +
                   misfits};
}

void AddHolderOptions(const Command& command, Arguments& arguments) {
  command.AddFolder(arguments.dir);
  command.Add("--region", &arguments.region, "The site's or the hub's region");
  command.Add("--site", &arguments.site, "The site of this name");
  command.Add("--hub", &arguments.hub, "The region's hub");
  command.Add("--reader", &arguments.reader,
              "The evaluator of this name, who may read and report figures");
  command.Add("--operator", &arguments.for_operator, "The operator's");
}

}  // namespace

void AddCredentials(CommandLine& line) {
  auto [issue, issued] = line.Add("issue", RunIssue, "Make or renew a credential",
                                  "my-run --region north --site oslo-1");
  AddHolderOptions(issue, issued);
  issue.Add("--days", &issued.days, "How long it lasts. The default is 365")
      .Between(1e-5, 36'500, "up to 36500");

  auto [revoke, revoked] =
      line.Add("revoke", RunRevoke, "Void a holder's credentials, and tell every hub what is void",
               "my-run --region north --site oslo-1");
  AddHolderOptions(revoke, revoked);
  revoke.Add("--older", &revoked.older, "Spare the one in DIR, as after a renewal");
  revoke.Add("--elsewhere", &revoked.elsewhere, "Also if DIR has no credential of that name");
  revoke.AddTimeout(revoked.timeout_s);

  auto [list, listed] = line.Add("credentials", RunCredentials,
                                 "List the credentials in DIR, and when they expire", "my-run");
  list.AddFolder(listed.dir);
  list.Add("--json", &listed.json, "One object a line, for each credential");
}

}  // namespace headwater
