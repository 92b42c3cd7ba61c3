//! Nonsense wherever a reader takes bytes from outside. It must go on giving right answers.

use std::time::Duration;

use tarn_format::{Epoch, Framing, Identity, ObjectId, PackBuilder, tagged};
use tarn_host::{Channel, Network};
use tarn_nonsense::{abort_on_panic, messages, mutants};
use tokio::time::sleep;

use crate::fixture::{LATENCY, MEMORY, VOLUME, Volume, repack};
use crate::peers::{Switch, fresh_chunks};

fn hint(number: u64) -> ObjectId {
    ObjectId::Hint { epoch: Epoch(1), number }
}

#[tokio::test(start_paused = true)]
async fn requests_from_a_peer() {
    abort_on_panic();
    let (volume, switch) = (Volume::new(), Switch::default());
    let chunks = volume.pack(repack(0), 0..20, 4000);
    let (mount, stranger) = (switch.mount(&volume, 1, 1), switch.port(9));
    let specimens =
        [None, Some(1..9)].map(|excerpt| tagged::encode(&(1, (repack(0), 0, 1), true, excerpt)));
    for request in mutants(1, specimens.into()).take(50_000) {
        let link = stranger.dial("1", Channel::Bulk).await.unwrap();
        link.outgoing.send(request.into()).unwrap();
        sleep(2 * LATENCY).await;
    }
    assert!(mount.reader.counters().bytes_served > 0, "no request made sense");
    mount.read(&chunks).await;
}

#[tokio::test(start_paused = true)]
async fn replies_from_a_peer() {
    abort_on_panic();
    let mut believed = 0;
    for seed in 0..300 {
        let (volume, switch) = (Volume::new(), Switch::default());
        let port = switch.port(2);
        tokio::spawn(async move {
            let headers = mutants(seed, (0..4).map(|kind| tagged::encode(&(kind, 0))).collect());
            let mut replies =
                headers.zip(messages(seed)).map(|(header, body)| [header, body].concat());
            loop {
                let mut link = port.accept(Channel::Bulk).await;
                while link.incoming.recv().await.is_some() {
                    let _ = link.outgoing.send(replies.next().unwrap().into());
                }
            }
        });
        let mount = switch.mount(&volume, 1, 2);
        for chunk in fresh_chunks(&volume) {
            mount.read(&[chunk]).await;
            sleep(Duration::from_secs(5)).await;
        }
        believed += mount.reader.counters().bytes_from_peers;
    }
    assert!(believed > 0, "no reply made sense");
}

#[tokio::test(start_paused = true)]
async fn the_table_of_a_hint_and_reports_for_the_next() {
    abort_on_panic();
    let volume = Volume::new();
    let chunks = volume.pack(repack(0), 0..20, 50);
    let (mut reports, mut saved) = (mutants(2, vec![tagged::encode(&(1, &chunks))]), 0);
    for (number, table) in (0..).step_by(2).zip(messages(1)).take(2000) {
        let mut pack = PackBuilder::new(hint(number));
        let table =
            pack.push(&Framing::plain(VOLUME).encode(Identity::Block(hint(number), 0), &table));
        volume.objects.overwrite(&table.object.to_string(), pack.finish().1);
        let mount = volume.mount(MEMORY);
        mount.reader.follow_hint(table);
        sleep(2 * LATENCY).await;
        mount.read(&chunks).await;
        reports.by_ref().take(50).for_each(|report| mount.reader.note_reads(report.into()));
        saved +=
            mount.reader.save_hint(hint(number + 1), Some(table), |_| true).await.iter().count();
    }
    assert!(saved > 0, "no hint was saved");
}
