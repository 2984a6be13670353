// The network between the machines of one region, and the links of a head to its workers.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "hub/life/head_life.h"
#include "sim/world.h"

namespace headwater::sim::life {

struct Ready {};
struct Leaving {};
struct Recall {};
struct WholeShift {};  // Stands for the regional tier's orders.
using Frame = std::variant<Ready, Leaving, Recall, WholeShift, HeadLife::Title>;

// One end of a link. It ends when the other end closes, or has been silent for too long.
struct Socket {
  MachineId owner = 0;
  std::deque<Frame> sent;  // And not yet delivered.
  bool closed = false;
  bool vanished = false;  // With its machine's power, so that the other end is not told.
  Instant tended_at;
};

class Lan {
 public:
  Lan(World& world, MachineId machines)
      : world_(world), machines_(machines), cut_until_(std::size_t{machines} * machines) {}

  void Cut(MachineId from, MachineId to, Instant until) { cut_until_[Path(from, to)] = until; }
  void Heal() { std::ranges::fill(cut_until_, Instant()); }
  [[nodiscard]] bool Carries(MachineId from, MachineId to) const {
    return cut_until_[Path(from, to)] <= world_.now();
  }

 private:
  [[nodiscard]] std::size_t Path(MachineId from, MachineId to) const {
    return from * machines_ + to;
  }

  World& world_;
  MachineId machines_;
  std::vector<Instant> cut_until_;
};

// Stands for a PeerLink. Destroying it closes it.
class HubLink {
 public:
  HubLink(std::shared_ptr<Socket> own, std::shared_ptr<Socket> other)
      : own_(std::move(own)), other_(std::move(other)) {}
  HubLink(const HubLink&) = delete;
  HubLink& operator=(const HubLink&) = delete;
  ~HubLink() { End(); }

  void Send(Frame frame) {
    if (!ended()) own_->sent.push_back(frame);
  }
  void End() { own_->closed = true; }
  void Vanish() { own_->vanished = !ended(); }

  // Call each `tick` for which the process runs.
  void Tend(const Lan& lan, Instant now, Duration tick, Duration silence) {
    if (ended()) return;
    own_->tended_at = now;
    silent_ += tick;
    if (lan.Carries(other_->owner, own_->owner) && !other_->vanished) {
      if (std::exchange(heartbeat_, other_->tended_at) != other_->tended_at) silent_ = {};
      for (const Frame& frame : std::exchange(other_->sent, {})) inbox_.push_back(frame);
      if (other_->closed) End();
    }
    if (silent_ >= silence) End();
  }
  std::optional<Frame> Next() {
    if (inbox_.empty()) return std::nullopt;
    const Frame frame = inbox_.front();
    inbox_.pop_front();
    return frame;
  }

  [[nodiscard]] bool ended() const { return own_->closed; }
  [[nodiscard]] bool peer_vanished() const { return other_->vanished; }
  [[nodiscard]] MachineId peer() const { return other_->owner; }

 private:
  std::shared_ptr<Socket> own_;
  std::shared_ptr<Socket> other_;
  std::deque<Frame> inbox_;
  Instant heartbeat_;
  Duration silent_{};
};

}  // namespace headwater::sim::life
