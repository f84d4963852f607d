use super::*;

const QUICK: usize = 15;

fn rig_with_sixteen_handlers() -> Rig {
    let mut rig = Rig::new();
    let hello =
        json!({"versions": [1], "token": "", "sdk": "", "worker": "w", "window": {"requests": 256, "bytes": 1 << 20}});
    let handler = json!({"input": {}, "output": {}, "query": false, "reads_outside": false});
    let handlers = serde_json::Map::from_iter((0..=QUICK).map(|name| (name.to_string(), handler.clone())));
    let manifest =
        json!({"build": "old", "services": {"shop": {"handlers": handlers, "effects": {}, "workflows": {}}}});
    let (hello, manifest) = (serde_json::from_value(hello).unwrap(), serde_json::from_value(manifest).unwrap());
    rig.workers.connect(connection(1), Arc::new(WorkerInfo::new(&hello, &manifest, false)));
    rig.peers.insert(1, Peer::default());
    rig
}

/// Offers so many requests of that name, none of which is answered. Says how many have left.
fn offer(rig: &mut Rig, (kind, name): (Kind, usize), count: u64, bytes: usize) -> usize {
    for serial in 0..count {
        let origin = Origin { handler: HandlerId::of("shop", &name.to_string()), ..origin(kind, serial) };
        let body = body(&"x".repeat(bytes), serial);
        _ = if kind == AT_MOST_ONCE { rig.workers.call(origin, body) } else { rig.workers.send(origin, body, None) };
    }
    rig.turn();
    rig.take_frames().len()
}

#[test]
fn slow_requests_of_one_name_leave_a_fifth_of_the_window_to_other_code() {
    for kind in [Kind::Step, Kind::Run, AT_MOST_ONCE] {
        let mut rig = rig_with_sixteen_handlers();
        assert_eq!(offer(&mut rig, (kind, 0), 600, 1), 205);
        assert_eq!(offer(&mut rig, (Kind::Step, QUICK), 30, 1), 30);
    }
}

#[test]
fn slow_requests_with_large_inputs_leave_bytes_to_other_code() {
    let mut rig = rig_with_sixteen_handlers();
    assert_eq!(offer(&mut rig, (Kind::Step, 0), 100, 32_000), 27);
    assert_eq!(offer(&mut rig, (Kind::Step, QUICK), 3, 32_000), 3);
}

#[test]
fn fifteen_slow_names_in_turn_leave_room_for_another() {
    let mut rig = rig_with_sixteen_handlers();
    for (name, kind) in (0..QUICK).zip([Kind::Step, AT_MOST_ONCE, Kind::Run].into_iter().cycle()) {
        assert!(offer(&mut rig, (kind, name), 600, 1) > 0);
    }
    assert_eq!(offer(&mut rig, (Kind::Step, QUICK), 1, 1), 1);
}

#[test]
fn lines_keep_to_their_handlers_share() {
    let mut rig = Rig::with_workers(1);
    assert_eq!((0..10).map(|line| rig.line(64 * line..64 * (line + 1)).len()).sum::<usize>(), 205);
}
